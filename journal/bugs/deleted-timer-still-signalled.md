# A timer's signal outlived its setting
Status: fixed

**Found by** a model tester.

**How it showed.** The pending signal of a timer that was deleted, disarmed or set again was still delivered. And `xsave` to an address that is not canonical gave SEGV_MAPERR.

**Cause.** Nothing took the signal back, as Linux does from 6.13 on. The emulation knew only page faults.

**Fix.** The signal is withdrawn, and that fault has SI_KERNEL.

**Test.** `Signal.OfATimerIsWithdrawnWithItsSetting` and `Signal.ForSavingRegistersAtNoAddressNamesNone` in `tests/syscalls`.

**Cost.** None.
