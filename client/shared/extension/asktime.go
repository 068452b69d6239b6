package extension

// AskTimeHeader marks a request for ReadyPath that wants the cluster's time. A gateway passes it on even while it stops.
const AskTimeHeader = "Baton-Ask-Time"
