# The configuration shortened a time, and refused a user's number

Status: fixed

**Found by** typing 48 settings as people might, beside 29 ways of saving the file. All the others were read right, or refused with their line and cause.

**How it showed.** `computation_limit = "1.9s"` was read as 1 s, in silence. `user = 1000` was refused, though the manual offers a number. Typographic quotes got only "could not determine value type".

**Fix.** Times are rounded up, so nothing is killed sooner than was asked. Keeping the fraction lost, since `restart` and `upgrade` pass `stop_timeout` on in whole seconds.
A user's number needs no quotes. Other text still does, because `0o755` in a command would become `493`. The syntax error mentions quotes.

**Tests.** `ATimeIsNeverShortened`, `AUsersNumberNeedsNoQuotes` and `MistakesNameTheLineAndTheFix`, in `tests/config/config_test.cc`.
