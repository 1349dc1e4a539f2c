# A full volume could lock everyone out

Status: fixed

**Found in** the project's own notes, and shown by an independent model tester. On 64 MiB, one user filled 16 Samba
shares in turn, and then no login worked, so nothing could be deleted. One share was enough if it stored its files as
root, in the same `data` folder as Samba's state.

**Cause.** Each account that filled took a third of what was left, so the room for logins shrank with every share. And
an account was a folder and an owner, so in the second case the filler and the server were one.

**Fix.** There are four kinds of account: `data` or not, and root's or not. Each has a floor, a twentieth of what is held
back, that no number of accounts of other kinds can take. Within a `data` folder, each folder at the top leaves an eighth
of the claim to the others.

Two simpler rules were worked through and dropped. With half of the reserve as the cap of a kind, two shares that store
as root would starve a state folder of root's, which used to outlast twelve. With an account for each top folder, a share
of home folders would be any number of fillers.

Floors of a twelfth came first. They left too little once the limit was halved, which an existing test caught.

What remains is a server whose own files have the same kind as its users', and where many folders fill one after another:
each then leaves half of what its kind had. Nothing that the runtime can see tells such a server's files from uploads.
Files that it has already can always be overwritten.

**Tests.** `AnyNumberOfFillersLeaveRoomForOtherKinds` and `APartOfAFolderLeavesRoomForItsOtherParts` in `reserves_test.cc`.

**Cost.** Among accounts of one kind the room falls faster than before, by a half for each filler instead of a third.
