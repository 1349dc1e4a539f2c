# `export --skip-damaged` dropped a folder's sound files

Status: fixed

**Found by.** An independent model tester.

**How it showed.** One bad block, with about 190 of a folder's 3,000 names, cost between 715 and 3,000 files.
Damage on the way to a `data` folder gave no file at all.

**Cause.** Damage ended the listing, and paths were resolved outside the code that skips damage.

**Fix.** The listing goes on at the next block. After any damage, sound files and folders that no name leads
to go to `lost+found`, which is closed because what guarded them is unknown.

**Failed try.** The test first asked for three quarters of 1,000 names to survive. The hash's seed is random,
and one block held 280.

**Test.** `ImportExport.RescuesEveryFileOfAFolderWithADamagedBlockOfNames` and
`RescuesAFolderWhoseOwnNameIsDamaged`.

**Cost.** A rescue that meets damage reads every folder of the volume once more, and holds the inode numbers
in memory. Not measured.
