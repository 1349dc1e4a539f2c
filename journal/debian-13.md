# Debian 13 beside 12

**The problem.** A model tester who tried to move an office onto 0.6.0 stopped at the first step: on Debian 13 the package did not install, and the
source did not build. No test would have told us, since all ran on 12. Timings here are from four busy cores.

## What broke

| What | Why | Cure |
|---|---|---|
| The package | It needs `libfuse3-3`, and 13 has `libfuse3-4` | A package for each release |
| `./dev build` | 12's default Boost is too old, and 13 lacks the newer one that we named | `./dev` chooses. CMake names only libraries and their versions |
| Two files | GCC 14's headers no longer bring in `<cstdint>` | Include it |
| The link | fmt 10 declares one more template `extern`, and we compile fmt's half ourselves for the static runtime | Instantiate it for that version |

Nothing in the runtime had to change for glibc 2.41, Samba 4.22 or Ganesha 6.5.

## One package or two

| Option | Verdict |
|---|---|
| One package, built on 12, that depends on either name of each library | The library's own name changed too, so the program would not start |
| One package with its libraries linked statically | Each fix to OpenSSL would need a release of ours |
| One for each release, built there | Chosen. The version ends in `-1~debian12` or `-1~debian13`, so apt takes 13's as an upgrade of 12's, and both as newer than a plain `0.7.0` |

## How the gate gets a Debian 13

| Option | Verdict |
|---|---|
| A container image | It needs an engine and a registry, which a build machine may lack |
| A virtual machine | It would test 13's kernel too, but the build would crawl without KVM |
| A folder made by `mmdebstrap` | Chosen. It took 39 s, and holds 1.2 GB with the compiler and the servers |

The root starts nearly empty, and the stage runs `./dev package` in it, so the README's own command is what is tested. That builds the tests too, which costs
one more whole build on a new machine, and later only what the shared compiler cache lacks. It is entered with `pivot_root`, since Linux refuses user
namespaces after a `chroot`, and a lab may need them.

Running all cluster tests inside was rejected: it would double the longest stage, and the releases that the upgrade tests build do not compile there.
The lab stays outside instead, and starts its nodes through a two-line script that enters the root. So one test of about 20 s for each server covers a mixed
group, the move of every host, the restart into the new server and a crash, with the installed package.

**A wrong guess.** I set `LC_ALL` in the root to quiet Perl's warnings. The next build missed the cache for every file, and I first blamed its new
path. ccache hashes the locale.

## Upgrading hosts under a running group

Sessions, open files and locks lasted through all four nodes' moves, with each upgraded host leading in turn. The server's program and its loaded libraries are part
of the group's state, so a Debian 13 replica simply replays Debian 12's Samba. Two things did not work, and only trials beyond the first test showed them.

1. **New sessions fail on shares with modules.** smbd loads `vfs objects` in each session's process, and gets them from whichever host leads. 4.22's need a newer
   libtevent than the one that 4.17 has loaded, and clients see NT_STATUS_BAD_NETWORK_NAME until `restart`. Keeping every host file as it first was would
   not cure it, since the old server may never have read the module, and it would end `reload`. The manual says to restart soon, and how to put that off.
2. **apt fails on a covered folder.** In a real `full-upgrade` of a Debian 12 root whose `/var/lib/samba` was read-only, as under a cover, winbind's script
   failed and left four packages unconfigured. Lifting the cover would show stale files to backup jobs. The manual's steps give apt empty folders in a
   mount namespace of its own instead.

That upgrade was tried in a root without running services. No test boots Debian 13's kernel or its systemd.
