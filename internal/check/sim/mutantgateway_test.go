//go:build mutants

package sim_test

// gatewayMutants break rule L7, and the bounds of what a gateway may do.
func gatewayMutants() []scriptedMutant {
	const tickets = "TestATicketGivesAGatewayTheBytesOfOneDownloadAndNoOthers"
	return []scriptedMutant{
		{"l7-any-reservation-counts", "check/sim", "TestAWriteThatAGatewayHeldBackUndoesNoLaterOne", "a read finds",
			one("../client/shared/extension/extension.go", "waited < time.Second", "true")},
		{"ticket-for-any-range", "s3", tickets, "got 206", one("s3/ticket.go", "t.First <= span.first && ", "")},
		{"ticket-for-any-key", "s3", tickets, "got 206", one("s3/ticket.go", "!q.access.ReadsRoutes || ", "")},
	}
}
