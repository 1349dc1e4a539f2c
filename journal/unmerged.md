# Work that is in the history but not in the tree

Each range was merged with `git merge -s ours`, so a later merge brings nothing. Cherry-pick it. The body of the last commit says what remains.

## Waiting

| Commits | What | Before merging |
|---|---|---|
| bb4460e | A primary that is deposed in a standstill stands back | It mends simulator seeds 1107 and 1196, but adds a rule to hand-over, and has no test of its own |

## Lost

| Commits | What |
|---|---|
| 9e1f9b4, 310e544, bb0ab6a, d28693e, 9885eb5 | [Ways to win back the cost of sealed sectors](sealed-sectors.md#trying-to-win-it-back) |
