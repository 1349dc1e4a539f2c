# Two `roll`s at once took out both gateways

Status: fixed

**Found by** a model tester.

**How it showed.** Both said that their gateway could be spared, and clients waited for the whole reboot.

**Cause.** `roll` asked for another gateway only while its own carried the group. Once that had stepped aside, the second look checked nothing.

**Fix.** A gateway that has only stepped aside still counts as needed.

**Test.** `test_a_gateway_that_has_stepped_aside_is_still_needed_if_it_is_the_last` in `tests/cluster/test_operations_overlap.py`.

**Cost.** None.
