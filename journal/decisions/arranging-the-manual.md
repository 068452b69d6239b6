# Arranging the manual by reader

## The problem
At `2b4720e` the README, the architecture and the 25 pages in `docs/` had 42,600 words by `wc -w`. Each page had been written with one feature, and held its how-to, its design and its benchmark together.
So an operator who wanted to add a disk read about cursors, and the server CPU for a 4 KiB PUT was 366 µs on one page, 822 on another and over 2,300 on a third.
No page said what a route or a floor is before using the word.

Facts that stood twice had also drifted. After blobs moved into groups, one page still said that a complete window has "every record and byte". The guarantees promised that an upload outlasts
the loss of its first owners, while the test that they named had come to drain those owners first.

## What was chosen
Pages are in four folders, by reader: start, operate, reference and internals. The result had 25,800 words, of which 3,100 are generated.

- **Measurements were moved by a script, and not summarised.** They are the four `runs-` entries, 9,900 words. One page keeps the latest figure of each kind, with its commit.
  Where a page had named no commit, the one that first recorded the figure stands in, found with `git log -S`. That showed that most figures predate groups.
- **The page of commands is generated** from the flags, and a test fails when it is stale. A flag that several commands share is described once.
- **The page of settings is tested, and not generated.** The code has no sentence for a setting, and the page needs links. The test holds the names and defaults.
- **Alerts are listed under their symptoms**, since an operator may meet either first. A test holds that list to `deploy/alerts.yml`.
- **Tests check links, headings, the indexes and the names of tests.** They cannot check that a named test still proves its sentence, which is the drift that happened.

## What was cut
Constants that only tune a mechanism, the lists of what each simulated suite draws, and all but one or two tests for each promise. The code has them.
The goal was half the words. The pages that are not generated came to 53%, with concepts, a glossary and troubleshooting added.

## Halving it again
Coding, credentials and backups then brought the pages that are not generated to 31,100 words. Much of that was true, and of use only to someone who changes one package: the stores' frames, the simulator's suites, the timing of hedges.
Three ways to shorten it were weighed:

- **Denser sentences.** That is how the riddles arose, so it was ruled out.
- **Deleting the internals.** Code and tests cite the rules by number, and the reasons for the formats stood nowhere else.
- **Keeping the rules, and giving each mechanism to its package.** This was chosen. The text moved almost unchanged into `doc.go` files, where whoever changes the code will meet it.
  So the repository shrank by less than the manual did.

The rest came from cutting what a command's `--help` or error already says, what works as in S3, and what stood twice.
The page of metrics now only names them, since `/metrics` describes each. Comparing the two found three descriptions there that were out of date, where the page had been right.
The tests still hold the manual's names of tests to the code, but they do not read the `doc.go` files.

Trying the pages against a running cluster, and against `--help`, found one wrong example: `control recover --lost` takes a control member's address, and the page gave its name.
