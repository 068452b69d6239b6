# Kinds of message, one meaning for a word, and generated code that merges

## The problem

Every feature had to edit the same few places. A new message meant a case in five chains of tests: its lane, its errand, the size of its answer, the holder's switch and the server's.
Every request passed the cache and the holder's 15 cases before a `Query` was recognised. Two generated files, of 10,000 and 13,400 lines, had changed in 12 and 14 commits, so any two changes to messages or the config collided there.
And "version" meant a record's place in order and a config's number, just as S3's versions were about to need the word.

## Kinds

`wire.Request` keeps its pointers, since a MessagePack map with one key is already a tagged message, and peers of format 4 must read it. `Request.Kind` is the one chain that is left. One table gives each kind its name, lane, errand and size. Each package adds its own handlers to a `wire.Mux`, and the cache wraps three of the holder's.

A table whose rows each hold a test of the request would have made that last chain needless. It was not built: a call through a function value makes its argument escape, so `Peers.Send` would allocate a second copy of every request. A test by reflection holds the fields, the chain and the table together instead.

## Generated code

| Option | Result |
|---|---|
| Run `msgp` on each source file | Not tried. It cannot inline or omit a type that another file declares, so encodings could change. |
| Regenerate at each merge | Needs everybody to set up a merge driver, and reviews still show one huge file. |
| **Run it on the package, and split the output by each type's source file** | Chosen: `sys/codecgen`. Seven files became 48, with the same lines apart from their heads. |

Two changes to `Request` or `Delta` themselves still meet in one generated file. `go generate ./...` settles that in 3 s.

## The renames, and two mistakes in them

Identifiers were renamed by their types, with `go/types`: everything that holds a `record.Version` became a ballot, and `config.Version` was left alone. That still went wrong twice, and both mistakes compiled.

1. `MarkBodyLost` had a parameter `version` and, in a closure, a local `ballot`. After the rename the local hid the parameter. Reading the diff found it.
2. The codec's directive `//msgp:vartuple … Version` is a comment, so it kept the old name. `msgp` then silently encoded a ballot as a map. The seeds passed, since a cluster agrees with itself. The tests that open data of format 1 caught it, but only after the merge, since they had not been run before it.

The check that settles such a change is to compare all generated code with the last release's, with the name substituted. That comparison is now empty.
