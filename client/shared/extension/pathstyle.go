package extension

// PathStyleHeader says, if it is signed, that the path names the bucket, whatever the host is. A client's attempts all
// have its first endpoint's host, which the cluster forgets once that machine is replaced.
const PathStyleHeader = "Baton-Path-Style"
