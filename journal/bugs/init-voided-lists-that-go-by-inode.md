# Moving Samba in voided the access lists that go by inode number

Status: fixed, by a refusal

**Found by** a model tester.

**How it showed.** A share used `acl_tdb` with `ignore system acls`. After `init`, a user who had been refused could read and overwrite a private file, and nothing warned.

**Cause.** That module finds a file's list by its device and inode number, and the copies have other numbers. So it is with `xattr_tdb`, `posix_eadb` and `streams_depot`.

**Fix.** `init` refuses folders that hold one of those modules' stores, and says how to convert the share. `--accept-new-inode-numbers` overrides that.

| Rejected | Why |
|---|---|
| Keep the numbers | The volume could take each file's own inode number, but it is one device, and `data` folders often lie on several. Showing several would put two devices in one tree after a rename. A restore from a tree would still lose the lists, so the refusal is needed anyway |
| Search all content for an imported file's device and inode number | Both are small integers, which any binary file has. It also misses a restore, whose stores have the old group's numbers |
| Rewrite the stores | It means owning the formats of another program's databases |

**What is left.** A store is recognised by its usual name, or by the one that it has in the configuration file of a group whose command is `smbd`. A name in Samba's registry or with a `%` variable is missed, and so are another server's records by inode number.

**Test.** `FindsRecordsThatGoByInodeNumber` and `FindsSuchRecordsUnderTheNamesThatSambasConfigurationGivesThem` in `tests/replica/import_survey_test.cc`.
