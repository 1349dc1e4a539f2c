# Each full `data` folder halved the reserve of the others

Status: fixed

**Found by** a model that read the code.

**How it showed.** Not seen in use. With ten folders of one owner, nine that filled left the tenth almost nothing.

**Cause.** Floors were kept only for other kinds of account.

**Fix.** A filler also leaves a floor for each other `data` folder. Each can count on an eighth of what is held back, divided by their number.

**Wrong guesses and failed tries.** The folders at the top of one `data` folder can have no such floor, since users can make any number. Quotas tell those apart.

**Test.** `AllOtherDataFoldersLeaveTheLastItsShare` in `tests/runtime/reserves_test.cc`.

**Cost.** With many folders, the first filler gets 30% of what is held back, not a third.
