package records

// Folder is where OpenDir keeps the store, within the directory that it is given.
const Folder = storeDir
