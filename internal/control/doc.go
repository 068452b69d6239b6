// Package control is the control plane's logic. Every member follows the ledger and serves the config. The one that
// leads is the controller, and the only author of changes. In each round it begins a core.Draft, lets the packages
// orders, routes, groups and redeploy add their decisions, and writes the result as one change.
//
// Safety rests on the ledger's compare-and-swap alone. What a controller keeps in memory is either derived from the
// config, or a fact that stays true (a server has pulled for a window), or a guess that only decides when to act.
//
// # Keeping the config
//
// Embedded etcd orders the config's changes and elects the controller. A change is shown only once a majority of members
// have synced it to their own config file, and half of the servers have saved a receipt for its number. A member never
// votes from its disk, which may be old. It joins etcd afresh at each start, or, with no quorum, a majority start a new
// etcd from the best copy.
//
// A server coordinates by a config as soon as it has it, so a slow disk holds up none of its clients. It answers as an
// owner or a holder, drops data and reports only by one that it has synced. Control members that recover are given the
// newer of the two.
//
// Every message carries its sender's synced config version, and a server that lags fetches the changes from the sender.
// Each version's hash covers its history, and a server refuses one that does not extend its own.
//
// The controller takes owners from about ten fixed triples for each server, so that few sets of failures can lose
// anything. It keeps each route's chain short:
//
//   - It fixes no more windows while 8 have not settled. Past 32, it gives the last up to an hour to complete.
//   - After 16 renewals with none completing, a restarting server must stay up for 1 s, then 2 s, and so on up to 10
//     minutes, to get the next.
//
// While records change, the controller notes in the config how far the servers' logs have come, for the disk check (rule 8).
//
// # When the members start
//
// They wait for most servers, of which one has a receipt for each version that was shown. If that version is in no copy
// within reach, or the list of members has changed, they wait for every server, and for every member that does not refuse
// connections. If nobody has a config, they wait for every member and witness. Nobody waits for a server that has left.
//
// The config names the members, and those that were removed. Those begin nothing without the copy of a present member.
//
// A member passes requests on for a caller that does not reach the controller, and collects the receipts that the
// controller cannot. A member whose disk hangs for 5 s leaves.
//
// # The cluster's time
//
// The controller keeps it, and servers copy it four times a second. While there is no controller, the servers ask each
// other, and a new controller takes it over from them. The controller declares a window open 6 s after it was fixed,
// whatever the clocks say.
package control
