# A rescued image could not be read back, and a rescued snapshot lacked sound files

Status: fixed

**Found by** a model tester.

**How it showed.** The last disk had lost the inode of one `data` folder. The rescued image was refused whole. The rescue of a snapshot had 185 of 369 sound files.

**Cause.** The image recorded a folder that it did not have. Files without names were not looked for in a snapshot.

**Fix.** A copy passes over a recorded folder that is missing, so images that 0.5.0 rescued can be read too. Nameless files are sought as of the snapshot.

**Test.** `Image.OneThatHasLostADataFolderGivesAllTheRest` and `Image.ARescuedSnapshotHasItsNamelessFiles`.

**Cost.** None.
