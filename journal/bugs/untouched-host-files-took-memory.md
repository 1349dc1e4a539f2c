# Small host files took memory as soon as they were mapped

Status: fixed

**Found by** a model tester, in 0.7.0.

**How it showed.** Sixty untouched mappings of host files of 4 MiB filled a machine of 400 MiB. The server got ENOMEM, and then ENFILE.

**Cause.** A host file of up to 4 MiB is copied whole, to spare new processes their faults in libraries. Nothing bounded the sum.

**Fix.** Whole copies together get an eighth of the limit, or 32 MiB. Later files go through the bounded cache, as larger ones do.

**Test.** `MappedMemory.UntouchedHostFilesTakeOnlyAPartOfTheLimit`.

**Cost.** A library that is first loaded after that takes more faults.
