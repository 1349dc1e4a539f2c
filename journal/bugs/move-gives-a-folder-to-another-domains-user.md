# In a domain, a folder's move gave it to another user

Status: fixed

**Found by** a model tester.

**How it showed.** With users of a trusted domain, the owner was shut out after the move, and another user deleted her file.

**Cause.** Only the joined domain's numbers are computed. Each group numbers all other names in the order in which it meets them, and the copy carries numbers.

**Fix.** The copy collects every owner, group and entry of an access list. The command asks both groups' winbindd whom each names, as it goes, and refuses at the first difference. Translating was rejected: a stored list holds a hash of the POSIX list, and Samba ignores it once that has changed.

**Test.** `test_a_move_in_a_domain_is_refused_if_a_number_names_someone_else` in `tests/cluster/test_folder_move_samba.py`.
A script stands in for `wbinfo` there. With two real controllers, a folder of the joined domain's user moved, and one of the trusted domain's was refused until the target had taken the source's numbers.
That trial also showed that the first fix refused every move in a domain, since `wbinfo` takes no capital letters.

**Cost.** Such a folder must be copied through SMB, or go to a new group that has taken the source's numbers.
