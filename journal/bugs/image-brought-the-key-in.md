# `init --image` imported the cluster's key
Status: fixed

**Found by** a model tester.

**How it showed.** A backup of `/etc`, with the key, had been saved on a share. A restore from a tree refused it, but one from an image said nothing,
and the server could read the key.

**Cause.** Only an import from the host's files inspected their content.

**Fix.** A clone shows each piece to an inspector, with the same overlap. `init` refuses the image, and names the file. A new key makes that file
harmless.

**Test.** `test_init_refuses_an_image_that_holds_the_key` in `tests/cluster/test_tool_rights.py`.

**Cost.** A restore from an image searches its content, as an import does.
