package extension

import "net/http"

const (
	// ClusterHeader has, in a request, the Routes.Cluster that it is meant for, and in the response the server's own.
	// If they differ the status is StatusMisdirected, and nothing has happened.
	ClusterHeader = "Baton-Cluster"
	// StatusMisdirected answers a request that is meant for another cluster.
	StatusMisdirected = http.StatusMisdirectedRequest
	// StandbyHeader comes with ClusterHeader at the ReadyPath of a site that serves no clients.
	StandbyHeader = "Baton-Standby"
	// SourceHeader comes there instead once a standby has been promoted, and names the cluster that it followed.
	SourceHeader = "Baton-Promoted-From"
	// ReignHeader comes with it. Each promotion has a higher number than all before it at either site, or 0 before format 6.
	ReignHeader = "Baton-Reign"
)
