# Bugs

One file for each: who found it, how it showed, its cause, the fix, its test and its cost.
[Leads](../leads.md) lists what is suspected and untried.

## Open

- [On full disks, a refused save can lose a file that they cannot hold twice](a-save-that-seems-over-keeps-no-room.md)
- [A backup that keeps to one file system lacks the group's files](backup-of-one-file-system-skips-a-cover.md)
- [A thread that waits in a loop with no call and no `pause` freezes the server](busy-loop-freezes-the-server.md)
- [`check` passes a server that admits only its own host](check-calls-from-loopback.md)
- [Linux's SMB client keeps the mount of a folder that has moved](linux-smb-keeps-a-moved-folders-mount.md)
- [A long computation counts as its clients' idle time](computation-counts-against-clients.md)
- [A doubt over wrong memory stalls the group if no agreed checkpoint is left](doubt-with-no-agreed-checkpoint-stalls.md)
- [Each folder that fills shrinks the room for the server's own files](each-full-folder-shrinks-the-reserve.md)
- [Forks can take the memory that a checkpoint needs](forks-took-a-checkpoints-half.md)
- [A load that overflows the network now and then causes a needless hand-over](full-network-causes-a-needless-hand-over.md)
- [On paths that lose several percent, a crash now and then misses 1.5 s](heavy-loss-misses-the-bound.md)
- [One user's SMB locks take room that no quota counts](locks-grow-roots-files.md)
- [A gateway that hears nobody refuses clients, though a majority may serve](lone-gateway-refuses-for-a-live-group.md)
- [A server whose memory fits on no disk stalls the group](memory-that-no-disk-holds-stalls-the-group.md)
- [Pages that forked children have moved take more memory after a restore](moved-pages-are-not-shared-again.md)
- [Behind gateways that cannot send, a first dial takes seconds](mute-gateways-slow-a-first-dial.md)
- [After a power loss, some clients that changed gateway wait for their own timers](new-gateways-held-packets-are-dropped.md)
- [NFS clients all see one folder's quota as their free space](nfs-clients-see-one-quota.md)
- [Under the runtime of 0.6.0, a server runs after an outage before its output is acknowledged](old-runtime-runs-before-output-is-acknowledged.md)
- [After a power loss and one lost disk, the group may ask for `trust`](power-loss-and-a-wiped-disk-need-trust.md)
- [`rdrand`, or a late `cpuid`, in generated code makes replicas diverge](rdrand-in-generated-code.md)
- [Rare seeds that cost time](rare-seeds-that-cost-time.md)
- [Two live replicas do not serve if one crashed and returned while a gateway is down](restart-with-a-gateway-down-stalls.md)
- [A backup whose disk is a little slow stays behind for good](slow-disk-kept-a-backup-behind.md)
- [Some waits still count against clients](some-waits-still-count-against-clients.md)
- [Two old disks serve the older state until the gateway that knows better returns](two-old-disks-serve-until-the-gateway-returns.md)
- [Some instructions give the host's answer](untrapped-instructions-give-the-hosts-answer.md)
- [A process that reads its own code after serving sees a counting point](code-that-reads-itself-sees-a-counting-point.md)
- [Data that passes for `rdrand` is stepped through without limit](data-that-passes-for-rdrand-is-stepped.md)
- [With no gateway told, an empty and an old disk lose a write that `exec` confirmed](empty-and-old-disk-lose-a-commands-write.md)
- [A replica that fails amid a move leaves a live majority waiting](failure-amid-a-move-waits-for-that-replica.md)
- [`restart --keep-sessions` doubles a store that never answers its sessions](keeping-sessions-doubles-a-silent-store.md)
- [A gateway that knows only a lost fleet's machines leads clients to them](old-gateway-leads-to-a-given-up-group.md)
- [After `trust`, two live old members can serve through a restarted gateway](restarted-gateway-serves-the-old-members.md)
- [A retired gateway is not taken back while a replica and the other gateways are away](retired-gateway-waits-for-a-lost-zone.md)
- [An SMB client that follows the specification gets errors for ten minutes after a move](smb-clients-may-keep-an-old-link.md)
- [On btrfs, each sync of a checkpoint writes all of a store's dirty data](btrfs-syncs-a-whole-store-at-once.md)
- [A late script of keepalived demotes the next hop's holder](late-script-demotes-the-next-hops-holder.md)
- [With NFSv3, the lock of a client that has rebooted is not freed](nfs3-lock-outlives-its-clients-reboot.md)
- [Once all three replicas have moved, the group forgets its history](replaced-disks-forget-the-history.md)
- [A roll from 0.6.0 sticks half way, in a doubt that never ends](roll-from-0-6-0-sticks-in-a-doubt.md)
- [A slow sweep fails exports and views for minutes](slow-sweep-fails-exports.md)
- [In the audit, a rejoin at the hot load stalled clients for 7.8 s](hot-rejoin-with-a-small-log-stalls-clients.md)
- [A crowd's replica takes minutes to rejoin if the server has no idle time](busy-crowd-rejoins-slowly.md)
- [A copy on a narrow disk crawls](copy-on-a-narrow-disk-crawls.md)

## Fixed in part

- [Samba sessions that all begin work at once wait for seconds](crowd-that-begins-at-once-waits.md)
- [After an outage, Samba may not wait long enough for a lease's holder](long-outage-lets-an-smb-rival-in.md)
- [A primary with no backup in step answers from wrong memory](primary-alone-answers-from-wrong-memory.md)
- [A rejoin on ordinary disks holds up uploads](rejoin-on-ordinary-disks-holds-up-uploads.md)
- [An NFS server is restarted after an outage of under 270 s](back-off-counts-towards-a-restart.md)
- [A crash beside a backup that is far behind misses 1.5 s](crash-beside-a-laggard-misses-the-bound.md)
- [Eight crashes within one long request got its process killed](crashes-got-an-innocent-request-killed.md)
- [Groups that overload one machine's disk or CPUs change primary for nothing](crowded-machine-moves-primaries.md)
- [Damage to a log's last write passed for a torn write](damaged-last-write-passes-for-torn.md)
- [A doubt never ends if the server's memory is not deterministic](doubt-that-never-ends.md)
- [A client whose handshake an outage interrupted took the outage for a round trip](handshake-took-an-outage-for-a-round-trip.md)
- [Idle clients that had once uploaded slowed every later upload](idle-clients-slowed-every-upload.md)
- [A slow loop ran on the share that a quick one had earned](quick-loop-lends-its-share-to-a-slow-one.md)
- [With no agreed checkpoint left, a rebuild may copy wrong memory, and the doubt stays](rebuild-copies-wrong-memory.md)
- [A save in place left neither version](save-in-place-left-neither-version.md)
- [A gateway that loses packets to everyone keeps its pool's primaries moving](sick-gateway-keeps-primaries-moving.md)
- [Many snapshots of a full volume stopped log-ons](snapshots-of-state-use-up-the-reserve.md)
- [Some cold reads hold up the whole server](some-cold-reads-hold-up-the-server.md)
- [Under overload, a read timed out while its input waited for a turn](timers-overtake-hidden-input.md)
- [Uploads wait for seconds when the disks cannot keep up](uploads-wait-when-disks-fall-behind.md)
- [A view could not read a file with a long access list](view-refused-long-access-lists.md)
- [A quota on the state folders takes the group down](quota-on-a-state-folder-takes-the-group-down.md)
- [At the hot load, the log's limit stalled small requests](logs-limit-stalled-small-requests.md)

## Fixed

- [The server could read a part of another replica's state that was mounted elsewhere too](bound-part-of-a-state-folder-is-readable.md)
- [A replica that restarted just after `trust --keep-connections` reset the connections](restart-forgets-keep-connections.md)
- [0.7.0 refused the file that `apply --show` printed](earlier-release-refuses-the-shown-file.md)
- [A fleet could not go back from its far copy](fleet-cannot-go-back-from-its-far-copy.md)
- [A fleet's gateway waited for its disk](gateway-waits-for-its-disk.md)
- [When the hosts killed an idle process for another's growth, the group could kill the whole server](hosts-victim-can-cost-the-whole-server.md)
- [`init` formed an empty group while its disks were in other machines](init-forms-an-empty-group-beside-moved-disks.md)
- [A fleet's replica could not start without its capability](placed-replica-needs-its-capability.md)
- [A far copy whose root's attributes were damaged was promoted, and did not serve](promotion-past-a-bad-root-stays-down.md)
- [An image did not fit the group that it came from](image-outgrows-its-own-group.md)
- [A handler of a fault cannot tell a store from a load](handler-cannot-tell-a-store.md)
- [`restart --keep-sessions` doubles a store that sessions reach through a pipe](keeping-sessions-doubles-a-store-behind-a-pipe.md)
- [Every user of a fleet's machines can read the applied file](applied-file-is-open-to-every-user.md)
- [`create` passes over the machine that has the files, and forms an empty group](create-passes-over-the-machine-with-the-files.md)
- [`create` takes the room of a group that serves](create-takes-a-neighbours-room.md)
- [An NFS client kept its lock through a promotion, and wrote on past what was lost](nfs-client-keeps-its-lock-through-a-promotion.md)
- [A restart cleared the report of a bad block](restart-clears-the-report-of-damage.md)
- [A lock that had waited covered other bytes than were asked for](lock-that-waited-covers-other-bytes.md)
- [A tight loop in a large program at a fixed address gets no counting point](loop-in-a-large-program-gets-no-point.md)
- [A move that was given up comes back with its primary, and stops the group](move-that-was-given-up-comes-back.md)
- [A snapshot can crash PostgreSQL, and keep it from starting](snapshot-keeps-postgresql-down.md)
- [A file that a database has emptied keeps its room](dropped-table-keeps-its-room.md)
- [A folder's move made a file of another folder stale, and freed its lock](move-takes-a-file-of-another-folder.md)
- [A folder's move took its hard-linked files out of its quota](move-takes-linked-files-out-of-a-quota.md)
- [A folder's move out of a full NFS share could not end](move-out-of-a-full-share-cannot-end.md)
- [An old session that goes on in a child is no longer counted](old-session-that-forks-leaves-the-count.md)
- [A start script's helper passes for a server that has gone into the background](start-scripts-helper-passes-for-the-server.md)
- [Beside an empty replica, the other two can depose each other for good](two-replicas-keep-deposing-each-other.md)
- [A new replica could wait for good for its memory to be compared](new-replica-waits-for-a-sweep-for-good.md)
- [A thread never got a lock whose holder took it again without a wait](waiter-for-a-lock-starves.md)
- [Output took a detour through a gateway that had died](detour-through-a-dead-gateway.md)
- [A crash left the server no port to dial from, and all peers shared one range of ports](a-crash-left-no-port-to-dial-from.md)
- [A group could not recover from one disk if that replica was being rebuilt](a-disk-in-mid-rebuild-is-not-enough.md)
- [After 200 notices, no limit or refusal was reported](a-flood-of-notices-hid-all-others.md)
- [An `upgrade` that looked late waited for its peers, and missed why they had refused](a-late-upgrade-misses-the-refusal.md)
- [A client that missed one reset waited for good](a-reset-was-sent-only-once.md)
- [One test's stand-in for the OOM killer could kill another test's runtimes](a-tests-killer-could-hit-another-test.md)
- [Two accidents on one replica killed the server while the other two lacked room](accidents-beside-crowded-machines-killed-the-server.md)
- [A folder that was added to `data` lost its default access list](added-folder-lost-its-default-list.md)
- [The alignment-check flag, or the trap flag, ended the server](alignment-check-flag-ends-the-server.md)
- [All three replicas cut a checkpoint at once](all-replicas-cut-at-once.md)
- [Any bytes could go to port 53, whatever `outbound` said](any-bytes-could-go-to-port-53.md)
- [Any user could take the server's low port](any-user-took-a-low-port.md)
- [Samba's attribute took the room of a document that was saved at the quota](attribute-took-the-room-of-a-file-being-saved.md)
- [After an outage, the server timed out clients whose TCP had backed off](backed-off-client-is-timed-out.md)
- [A user's background job was taken for the server](background-job-was-taken-for-the-server.md)
- [One bad block on the last disk blocked every rebuild and export](bad-block-blocks-every-copy.md)
- [A bad block of a library made one replica diverge](bad-block-changed-the-digest-of-a-write.md)
- [A bad block of a program crashed every restore of a forked server](bad-block-crashed-every-restore.md)
- [A read of a bad block waited for a backup whose disk was stuck](bad-block-waited-for-a-stuck-peer.md)
- [One bad byte in the log's label lost the whole log](bad-label-lost-the-whole-log.md)
- [A bad link to a gateway, or a starved gateway, pauses clients for as long as it lasts](bad-link-to-a-gateway-pauses-clients.md)
- [A block of unchanged memory that was bad on all disks was never written again](bad-memory-block-never-rewritten.md)
- [Connections that waited for a segment without data hung behind a failed gateway](bare-segments-kept-to-a-failed-gateway.md)
- [The server read stale files through a bind mount of its own `data`](bind-mount-of-data-was-stale.md)
- [`bind` took the port of a lingering connection, and `connect` then failed](bind-took-a-lingering-port.md)
- [After a boot with a mistake in the configuration, the stale files showed](boot-with-bad-configuration-uncovers.md)
- [A borrowing primary gave back its committed memory image](borrowing-freed-the-committed-image.md)
- [A brief stop of the primary failed the server's name lookups](brief-stop-failed-a-name-lookup.md)
- [A kernel that was short of memory or threads failed the log](busy-kernel-fails-the-log.md)
- [A reader that was always out of its share hid what its input cost](busy-reader-hides-what-input-costs.md)
- [A busy server reset clients that answered every keepalive](busy-server-reset-live-clients.md)
- [A bad index block that was good in the page cache was never mended](cached-bad-block-never-mended.md)
- [Calls that visit every process counted as one](calls-that-visit-every-process-were-free.md)
- [A planned stop made dates late, and catching up ended locks early](catching-up-bent-the-clock-for-everyone.md)
- [A chain of passed sockets kept the group down](chain-of-passed-sockets-kept-the-group-down.md)
- [A change of `data` hid the snapshots](change-of-data-hid-snapshots.md)
- [Changing access lists on a full share locked everyone out](changing-lists-used-up-the-reserves.md)
- [A checkpoint doubled half-used memory, and the server was killed within its limit](checkpoint-fills-half-used-memory.md)
- [The first checkpoint of shared memory starved or killed the server, PostgreSQL included](checkpoint-of-shared-memory-starves-the-server.md)
- [A checkpoint rested while the log outgrew its room](checkpoint-rested-while-the-log-outgrew-its-room.md)
- [A server that exited with 0 was not started again while a child lived](clean-exit-taken-for-a-daemon.md)
- [A client was reset after its own gateway had come back](client-was-reset-after-its-gateway-returned.md)
- [Clients that never read got the server killed for memory, and it could not start again](clients-that-never-read-get-the-server-killed.md)
- [The stack took clients with loopback addresses](clients-with-loopback-addresses.md)
- [The server's clock ran though no gateway carried its peers](clock-ran-though-no-gateway-carried.md)
- [A clone of a cold file had the new content, cut to the old length](clone-of-a-cold-file-was-cut-short.md)
- [A block-level copy of a replica's disk passes for that replica](cloned-disk-passes-for-the-holder.md)
- [The unread output of closed connections kept a restarted server down](closed-connections-keep-the-server-down.md)
- [A closed folder behind a linked `data` folder opened on a host that lacked it](closed-folder-behind-a-link-opened.md)
- [A closed folder behind a `data` link guarded neither a new link nor a cover without it](closed-folder-behind-a-new-or-missing-link.md)
- [A command that slept waited until a gateway returned](command-sleeps-through-an-outage.md)
- [A key's rotation ended `prefill`, and blinded `status --watch`](commands-kept-a-retired-key.md)
- [A sound worker was killed, since its computation and its next call were added up](computation-and-call-were-added-up.md)
- [The configuration took "1M" for a minute](config-takes-1m-for-a-minute.md)
- [The configuration shortened a time, and refused a user's number](configuration-shortened-a-time.md)
- [A constant with the bytes of `rdrand` or `cpuid` stopped Node, Java and PHP](constant-like-rdrand-stops-the-server.md)
- [A file that had only been copied gave EIO in a view](copied-file-gave-eio-in-a-view.md)
- [A newcomer on a copy of a live replica's folder ousted that replica](copied-folder-took-a-live-seat.md)
- [Two backups that die in every cut were never ready together](copies-reset-the-wait-after-deadly-cuts.md)
- [`cp` of a sparse file filled the volume with zeros](copy-filled-a-sparse-files-holes.md)
- [A server-side copy over a document left zeros on a full volume](copy-over-an-allocated-file-left-zeros.md)
- [A copy that could not fit filled the disk, and took out another group's replica](copy-that-could-not-fit-filled-the-disk.md)
- [While the clock was late, a copy that kept its time was dated now](copy-was-dated-now.md)
- [The cover emptied a folder outside `data`](cover-emptied-a-folder-outside-data.md)
- [A cover locked out a server that is not root](cover-locks-out-the-server.md)
- [A server read another group's files by the cover's other name](cover-reached-by-another-name.md)
- [`cover --remove` unmounted the operator's disk](cover-remove-unmounts-the-disk.md)
- [A cover showed the stale files while a disk was replaced](cover-took-silence-for-an-empty-group.md)
- [A crowd that left held up those who stayed](crowd-that-left-held-those-who-stayed.md)
- [A neighbour that used up two backups' tasks got the healthy server killed](crowded-backups-got-the-server-killed.md)
- [A gateway that is cut off resets a resent SYN](cut-off-gateway-resets-a-resent-syn.md)
- [A checkpoint of shared memory paused PostgreSQL for seconds](cut-waits-for-shared-memory.md)
- [Damage to a segment's first frame passed for rot in a spare](damaged-first-frame-passed-for-an-old-one.md)
- [A damaged log was kept for good, and filled the disk](damaged-log-fills-the-disk.md)
- [Damaged logs piled up](damaged-logs-piled-up.md)
- [`trust` lost entries that two damaged logs still held between them](damaged-logs-were-not-merged.md)
- [A replica with a damaged runtime program copied checkpoints for ever](damaged-runtime-was-copied-for-ever.md)
- [A `data` folder that was named by a link in a scratch folder turned empty after a failover](data-behind-a-scratch-link-vanished.md)
- [A datagram from one family to the other ended every primary](datagram-of-two-families.md)
- [A datagram went to a socket that had never written to its sender](datagram-went-to-the-oldest-socket.md)
- [A client that died with its gateway kept its locks for ever](dead-client-behind-a-dead-gateway.md)
- [Replicas whose cuts were deadly went minutes without a checkpoint](deadly-cuts-kept-their-back-off.md)
- [A host file 40 folders deep gave ENOENT](deep-host-file-gave-enoent.md)
- [A deep scratch folder made an export's memory quadratic](deep-scratch-folder-made-exports-quadratic.md)
- [A timer's signal outlived its setting](deleted-timer-still-signalled.md)
- [A deposed primary's last entries hid a loss from a gateway's stamp](deposed-tail-hid-a-loss.md)
- [A host file in a scratch folder could not always be changed through its descriptor](descriptor-of-a-scratch-file-gave-erofs.md)
- [With over four gateways, a detour never tried some of them](detour-skipped-some-gateways.md)
- [An outbound connection that opened across a stall was never accepted](dial-across-a-stall-was-never-accepted.md)
- [A peer that is dialled across a stall takes the stall for its round trip](dialled-peer-takes-a-stall-for-a-round-trip.md)
- [`MADV_DONTNEED` in a forked worker took memory instead of freeing it](discarding-inherited-memory-copies-it.md)
- [`doctor` passed a group whose gateways had all yet to start](doctor-passed-with-only-new-gateways.md)
- [`doctor` passes a key that the packaged gateway cannot read](doctor-passes-a-key-that-the-gateway-cannot-read.md)
- [A gateway that stepped aside dropped IPv6 where dead links' routes are ignored](dormant-device-lost-its-ipv6-routes.md)
- [A download with a hole hung behind a gateway that could not send](download-with-a-hole-hung-behind-a-mute-gateway.md)
- [`drain` cleared two machines of one group](drain-clears-two-machines.md)
- [A drained replica could win an election, and keep the role](drained-replica-kept-the-role.md)
- [One open file kept all of a dropped snapshot](dropped-snapshot-lived-on.md)
- [A dying child's shared memory got the server killed](dying-childs-shared-memory-got-the-server-killed.md)
- [An edited file could split the group](edit-made-a-second-majority.md)
- [The server got EIO for a block that a replica which was catching up had](eio-for-a-block-that-a-laggard-had.md)
- [An empty option restored or exported other files](empty-option-meant-no-option.md)
- [An empty replica joined the group from before a restore](empty-replica-joined-the-old-group.md)
- [An empty value turned a flag on](empty-value-turned-a-flag-on.md)
- [A child that ended while it was measured counted its parent's heap again](ending-child-counted-its-parents-heap.md)
- [After a restart of all three, a late packet could fit the next connection](ends-were-in-no-checkpoint.md)
- [With `EPOLLEXCLUSIVE`, clients hung while workers slept](exclusive-workers-sleep-while-clients-wait.md)
- [`exec` said that a signal had ended a command, which then ran to its end](exec-reported-a-signal-that-ended-nothing.md)
- [Two backups that died in every restore stalled the server's next start](exit-waited-for-backups-that-cannot-run.md)
- [Exports and views gave the files from before a restore](export-came-from-before-a-restore.md)
- [An export of a large folder fetched the volume many times](export-fetched-the-volume-many-times.md)
- [An export lacked a crowd's last stores](export-lacks-a-crowds-last-stores.md)
- [`export --state` gave no way to tell which replica had every write](export-of-a-stopped-replica-names-no-epoch.md)
- [An export left out a folder in silence, after a start with an older `data` list](export-omitted-a-folder-in-silence.md)
- [`export --path` of a folder that had left `data` opened the folders above it](export-opened-the-way-to-a-former-folder.md)
- [An export opened the closed folder above `data`](export-opens-the-folder-above-data.md)
- [`export --state` ran the server as the host's root](export-ran-the-server-as-root.md)
- [No export got past a computation at the log's end](export-stopped-at-a-computation.md)
- [An export to a disk that filled up looked whole](export-to-a-full-disk-looks-whole.md)
- [An export to a FUSE file system looked finished before it was on the disk](export-to-fuse-was-not-synced.md)
- [Exports and views waited for a replica that was cut off](export-waits-for-a-cut-off-replica.md)
- [An upgrade that gave up could leave an hour's stop behind](failed-upgrade-left-its-stop.md)
- [A failed `FALLOC_FL_ZERO_RANGE` erased the range and freed its blocks](failed-zero-range-freed-the-blocks.md)
- [A failover forgot which addresses had connected before](failover-forgot-known-addresses.md)
- [A failover reset a connection whose client had finished over a minute before](failover-reset-a-finished-upload.md)
- [A large `fallocate` held up the whole server](fallocate-wrote-zeros.md)
- [Six file calls differed from Linux or from the manual](file-calls-differed-from-linux.md)
- [A file that was first saved at the quota was open to everyone](file-first-saved-at-the-quota-was-open-to-all.md)
- [Files that were moved from `/tmp` passed a user's quota](files-moved-from-scratch-passed-a-quota.md)
- [A returning replica's first copy could be cancelled at once](first-copy-is-cancelled-at-once.md)
- [At a limit, a file could not be made private](first-list-was-refused-at-a-limit.md)
- [After a freeze, new requests ran at the time from before it](first-requests-after-a-freeze-had-the-old-time.md)
- [A `data` folder was served another's files, if that had once had its name](folder-got-the-files-of-its-namesake.md)
- [A host folder that was moved from `/tmp` into `data` was never stored](folder-moved-from-scratch-was-never-stored.md)
- [A `data` folder below `/tmp` started empty after it was renamed and linked](folder-that-became-a-link-in-scratch.md)
- [A folder that had left `data` still counted for quotas](folder-that-left-data-still-counted.md)
- [`restart --force` killed a saving server before it had had its time](forced-restart-cut-a-save-short.md)
- [After lowered limits, `restart --force` dropped confirmed writes without saying so](forced-restart-dropped-confirmed-writes.md)
- [`restart --force` during a replayed computation lost confirmed writes](forced-restart-in-a-replayed-computation.md)
- [`restart --force` killed a server that it had never signalled](forced-restart-killed-without-a-signal.md)
- [`restart --force` left robust mutexes locked for ever](forced-restart-leaves-robust-mutexes-locked.md)
- [`MADV_DOFORK` undid `MADV_WIPEONFORK`](fork-advice-undid-other-advice.md)
- [A forking server's checkpoint filled every disk, and the group stayed down](forked-heap-filled-the-disks.md)
- [A pre-forking server at a third of its limit could not be restored after a power cut](forked-workers-cannot-be-restored.md)
- [A forking server was killed, or refused memory, with half of each machine free](forking-server-was-killed-for-free-memory.md)
- [A former primary was sent its own log again](former-primary-was-sent-its-own-log.md)
- [A firewall that forwards nothing passes every check](forward-policy-drop-passes-every-check.md)
- [Nobody was served, and `status` and `doctor` were content](forwarding-off-on-one-interface.md)
- [A founder's crash before the first election left the group in epoch 0](founders-crash-leaves-epoch-0.md)
- [A pause of the group killed a healthy `exec` command](freeze-taken-for-a-spinning-command.md)
- [A gateway that had been frozen put an old connection's bytes into a new one](frozen-gateway-vouched-for-old-bytes.md)
- [The test of a full disk failed now and then](full-disk-test-took-a-failed-loan-for-the-end.md)
- [Each full `data` folder halved the reserve of the others](full-folders-halved-anothers-reserve.md)
- [Removing an access list on a full volume succeeded, and kept it](full-volume-kept-a-removed-access-list.md)
- [A full volume could lock everyone out](full-volume-locked-everyone-out.md)
- [A full volume refused SFTP's rename, and deleting a read-only file](full-volume-refused-links-and-flags.md)
- [Of two backups that lagged, the one further behind could be elected](further-laggard-wins-the-election.md)
- [A stale replica and an empty one made a gateway forget the true group](gateway-followed-a-stale-pair.md)
- [A gateway never restored its route](gateway-never-restored-its-route.md)
- [While no gateway reached the primary, the server's sessions expired](gateway-outage-expired-sessions.md)
- [A gateway that could receive from clients but not send to them hung them](gateway-that-cannot-send-hung-clients.md)
- [A gateway that missed `trust` kept a digest of the lost history](gateway-that-missed-trust-kept-its-digest.md)
- [A gateway could have a replica's name](gateway-with-a-replicas-name.md)
- [Well gateways give up for two seconds when a resting group goes down](gateways-give-up-for-a-resting-group.md)
- [A machine that was replaced under 0.6.0 can take its seat back](going-back-forgets-a-replacement.md)
- [The configured user's groups beyond the first 1,024 were dropped](groups-beyond-1024-were-dropped.md)
- [A growing table of descriptors stopped the primary](growing-descriptor-table-stopped-the-primary.md)
- [A large host file stayed stale after a refused open](half-fetched-host-file-stayed-stale.md)
- [A hand-over just after a stall left clients' timers seconds long](hand-over-after-a-stall-skipped-the-probes.md)
- [Two hand-overs made a crash miss 1.5 s](hand-overs-that-lengthened-a-failover.md)
- [After a power loss, a client that had sent 2 GiB waited for its own timer](held-packets-were-dropped-after-2-gib.md)
- [A disk's hiccup cost a returning backup its copy of the server](hiccup-cost-a-laggard-its-state.md)
- [Reading host files filled every replica's disk](host-files-filled-every-disk.md)
- [An exclusive `flock` was granted twice in a `logs` folder](host-log-had-two-locks.md)
- [Huge pages inflated sparse memory 512 times, and the server was killed](huge-pages-inflate-sparse-memory.md)
- [`init --image` imported the cluster's key](image-brought-the-key-in.md)
- [Restoring an image lifted every quota](image-dropped-the-quotas.md)
- [An export left out empty scratch folders, and what the server had done to the host's](image-leaves-out-empty-scratch-folders.md)
- [An image was taken for a state folder of 0.2.0](image-was-taken-for-an-old-folder.md)
- [`init` dropped preallocated blocks, so overwriting them failed on a full volume](import-drops-preallocated-blocks.md)
- [An incremental backup of a view missed a change for good](incremental-backup-misses-a-change.md)
- [Inherited access lists passed a quota, so the next save emptied a document](inherited-lists-passed-a-quota.md)
- [`init` amid a roll formed a group that only one replica could run](init-amid-a-roll-formed-a-lone-replica.md)
- [`init` dropped `trusted.*` attributes with only a warning](init-drops-trusted-attributes.md)
- [`init` imported a file that was being written](init-imported-a-file-being-written.md)
- [`init` imported what lay under a late disk, or under another group's cover](init-imported-from-under-a-cover.md)
- [`init` accepted more files than the group had room for](init-overfilled-the-volume.md)
- [`init` overwrote the last copies of files whose logs were lost](init-overwrote-files-without-logs.md)
- [`init` was quadratic in a file's attributes, and gave up on peers that were still copying](init-quadratic-in-attributes.md)
- [`init` split a folder that was bind-mounted twice](init-split-a-bind-mount.md)
- [The input of 64 commands aborted the primary](input-of-many-commands-aborted-the-primary.md)
- [Installing another release under running replicas got a healthy server killed](installed-release-got-the-server-killed.md)
- [A working gateway gave up, because its clients' interface was called `us-east`](interface-called-us-east-was-taken-for-ours.md)
- [Ctrl-C did not stop `init`](interrupted-init-went-on.md)
- [IPv6 options that ask for a packet's discard were ignored](ipv6-discard-options-were-ignored.md)
- [A jailed process reached the group's syslog](jail-reached-the-groups-syslog.md)
- [A socket in a jail took the whole group's syslog](jail-took-the-groups-syslog.md)
- [A job is taken for a server that a script wraps](job-is-taken-for-a-wrapped-server.md)
- [Keepalive reset every idle client after its gateway had been away](keepalive-reset-live-clients-after-a-stall.md)
- [`restart --keep-sessions` accepted a new server that lacked an address family](keeping-sessions-overlooks-an-address-family.md)
- [A file's kept room moved into a folder past its quota](kept-room-moved-past-a-quota.md)
- [A key that was revoked during an outage still logged in](key-revoked-in-an-outage-logged-in.md)
- [Rotating the key, or replacing a machine, ended a running `exec` or `export`](key-rotation-ends-commands.md)
- [Rotating the key dropped its access list, and opened it to its group](keygen-drops-the-keys-access-list.md)
- [The kill after deadly cuts overlooked shared memory](kill-after-deadly-cuts-overlooks-shared-memory.md)
- [The kill after deadly cuts took the process that had mapped most](kill-after-deadly-cuts-took-the-wrong-process.md)
- [A kill for memory took the server, not the child that had filled shared memory](kill-for-memory-takes-the-wrong-process.md)
- [A spinning server could not be restarted once its runtime had been killed](killed-runtime-blocks-a-forced-restart.md)
- [A laggard and a leader that had restarted waited for each other](laggard-and-restarted-leader-waited-for-each-other.md)
- [A bad log sector that only a laggard needed ended a sound server](laggard-made-both-logs-fail.md)
- [One lagging backup halved the server's speed](lagging-backup-halved-the-servers-speed.md)
- [Under keepalived, the last machine refused no IPv6 client](last-machine-refused-no-ipv6-client.md)
- [Under `arp_ignore`, the last machine refused no IPv4 client](last-machine-refused-nobody-under-arp-ignore.md)
- [After an outage, an incremental backup missed a save](late-clock-dated-files.md)
- [Commits that others made late shrank the window, and uploads waited for seconds](late-commits-shrank-the-window.md)
- [A gateway's word was ignored once the log had been trimmed](late-gateway-ignored-after-a-trim.md)
- [A late packet could pass for the next connection's, where on Linux it could not](late-packet-fitted-the-next-connection.md)
- [A growing host file still gave ESTALE now and then](late-pieces-spoiled-a-growing-host-file.md)
- [One write during a checkpoint kept a deleted file's space](late-write-held-deleted-space.md)
- [A leader without state waited for ever for a checkpoint from peers that spun](leader-without-state-waited-for-spinning-peers.md)
- [Lengthened segments took the log over its allowance](lengthened-segments-outgrow-the-allowance.md)
- [The TCP tests crashed when they were linked with `-O1 -flto`](link-at-a-lower-level-broke-tcp.md)
- [A `data` folder that was a link into another was backed up as it was at `init`](linked-data-folder-was-backed-up-stale.md)
- [Writes to a `data` folder were dropped if a link led it under `logs`](linked-data-folder-was-hidden-by-logs.md)
- [Hard links inside one folder failed while its quota was being counted](links-failed-while-a-quota-was-counted.md)
- [A listing of a dropped snapshot ended early, with no error](listing-of-a-dropped-snapshot-ended-early.md)
- [After a restore, a listing skipped and repeated names](listing-skipped-names-after-a-restore.md)
- [`connect` gave EINVAL while the client's own gateway restarted](local-client-got-einval.md)
- [The log could not be written on a disk with 16 KiB sectors](log-fails-on-large-sectors.md)
- [Under the hot load, the log outran a returning replica](log-outran-a-returning-replica.md)
- [A log that had started again passed for whole, and a command's write was lost](log-that-started-again-passed-for-whole.md)
- [The log that was kept for a stopped replica was trimmed as it returned](log-was-trimmed-as-its-reader-returned.md)
- [Log writes were dropped on an idle disk, some with no mark](log-writes-were-dropped-on-an-idle-disk.md)
- [Long calls asked for room for the wrong shared blocks](long-calls-miscounted-shared-blocks.md)
- [Long calls stopped part way for lack of room](long-calls-stopped-part-way.md)
- [`cp` of one file destroyed another that was being saved](long-clone-froze-every-file.md)
- [A long command line failed at half its limit](long-command-line-failed-at-half-its-limit.md)
- [A long outage ended NFS's leases, and dates were late after a shorter one](long-outage-ends-leases.md)
- [During a long rebuild the new replica's log grew until its disk was full](long-rebuild-fills-the-disk.md)
- [systemd would kill a replica that took over 90 s to read its log](long-start-was-killed-by-systemd.md)
- [On an old ext4, a power loss could cut acknowledged writes off a segment](longer-segment-lost-on-old-ext4.md)
- [After one failover, a download on a lossy path stalled ever longer](lossy-download-stalled-after-a-failover.md)
- [One lost block failed every export, and nothing named the file](lost-block-failed-every-export.md)
- [A lost block of a mapped library ended the runtime](lost-block-of-a-library-ended-the-runtime.md)
- [No replica could be rebuilt while one block was bad on the others](lost-block-stopped-rebuilds.md)
- [A block that was bad on all three disks stopped the group](lost-block-stops-the-group.md)
- [Both backups waited 5 s for a lost block that had turned up again](lost-block-that-turned-up-held-both-backups.md)
- [A host's address in a gateway's `metrics` ends all service](metrics-address-ends-all-service.md)
- [The metrics port took a request without bound, and two slow callers silenced it](metrics-port-without-bound.md)
- [A reply of 530 to 984 bytes hung on a narrow path without ICMP](mid-sized-reply-hung-on-a-narrow-path.md)
- [A replica that missed a reload ignored its new peer, and nothing named it](missed-reload-cost-a-copy.md)
- [A replica that had missed a reload undid a later move](missed-reload-undid-a-later-move.md)
- [The manual's recipe for a view saved nothing in a script](mount-recipe-did-not-wait.md)
- [The server could read a part of the state folder that was mounted elsewhere](mounted-part-of-the-state-was-readable.md)
- [A move began though it could not end](move-began-though-it-could-not-end.md)
- [A move to another runtime dropped a finished command's output](move-dropped-a-finished-commands-output.md)
- [A moved hard link counted for the wrong quota for good](moved-hard-link-counted-for-the-wrong-quota.md)
- [Moving Samba into a group voided its access lists](moved-samba-lost-its-identity.md)
- [Growing a mapping past the last offset ended the runtime](mremap-past-the-last-offset-ended-the-runtime.md)
- [A name of the server's could steer the operator's terminal](names-could-steer-the-operators-terminal.md)
- [Hard links filled the volume past any quota](names-counted-for-no-quota.md)
- [A user of the host could take over the server's closed scratch folder](namesake-took-over-a-scratch-folder.md)
- [A primary on a narrow path stayed if one backup was an entry behind](narrow-primary-stayed-beside-a-laggard.md)
- [Saving on a nearly full volume kept no room](nearly-full-volume-kept-no-room-for-a-save.md)
- [A neighbour that filled two machines' memory got the server killed](neighbour-got-the-server-killed.md)
- [A neighbour's write destroyed a file that was being saved on a full volume](neighbour-took-the-room-of-a-file-being-saved.md)
- [Nested epoll sets hung the group](nested-epoll-sets-hung-the-group.md)
- [A client that had just connected waited 31 s after its gateway's crash](new-client-waited-31-s-for-its-greeting.md)
- [A new primary began a connection just short of the last one's end](new-primary-began-just-short-of-the-last-end.md)
- [A new primary that lagged handed over to the dead one](new-primary-handed-over-to-the-dead-one.md)
- [New threads, or a timer's job, kept input from its turn](new-threads-kept-input-out.md)
- [New threads passed a lock on once in a round](new-threads-passed-a-lock-once-a-round.md)
- [After a forced restart, a connection could begin inside the last one's output](next-connection-began-inside-undone-output.md)
- [Imported NFSv4 access lists were not enforced](nfs4-lists-were-not-enforced.md)
- [No tool named the way out when the first replica lost its disk during `init`](no-advice-when-no-replica-has-files.md)
- [No critical alert fired while the server was down](no-alert-while-the-server-was-down.md)
- [The server could not connect again from a bound port for a minute](no-dial-from-a-port-in-time-wait.md)
- [A primary whose entries reached nobody stayed while a backup was drained or rebuilding](no-resignation-beside-an-unfit-backup.md)
- [A replica that had missed a rewrite of most files never caught up](no-room-for-two-checkpoints.md)
- [Old disks waited for no gateway if the network came late](no-wait-for-gateways-after-a-late-network.md)
- [A stopping host's `/run/nologin` outlived the failover](nologin-outlived-its-host.md)
- [One old and one empty disk lost confirmed writes silently](old-and-empty-disk-lost-writes.md)
- [Bytes of an old connection replaced acknowledged bytes of a new one](old-connections-bytes-in-a-new-one.md)
- [One bad byte in an entry that nothing needed lost every later one](old-damage-in-a-log-lost-later-entries.md)
- [An old machine whose address had gone to a spare still counted](old-machine-at-a-reassigned-address-counted.md)
- [After a failover the server kept the old primary's host files](old-primarys-host-files-outlived-a-failover.md)
- [`getdents` listed nothing](older-listing-call-found-nothing.md)
- [One bad block on the last disk could still spoil a rescue](one-bad-block-spoiled-a-rescue-again.md)
- [One costly client, or one busy command, paused every client for seconds](one-costly-client-paused-all.md)
- [One failed `opendir`, `readdir` or `getxattr` on the host was believed for good](one-host-error-was-remembered.md)
- [With one replica down, one wrong clock dragged the server's](one-wrong-clock-of-two.md)
- [A descriptor of a host file turned into the file that replaced it, or killed the runtimes](open-host-file-turned-into-another.md)
- [After an outage, the server's two clocks disagreed](outage-parts-the-servers-clocks.md)
- [Time with a frozen primary, or with no gateway, counted against clients](outages-counted-against-clients.md)
- [Output fell back to a gateway that could not reach the client](output-to-a-gateway-without-a-path.md)
- [An overlay on a view lost a long access list, and let in users whom it denied](overlay-took-part-of-a-list-for-the-whole.md)
- [A user could not open her own pipe by `/dev/stdin`](own-pipe-could-not-be-reopened.md)
- [A connection kept silent for tens of seconds, to pay for a pace that no longer held](pace-outlasted-a-long-round-trip.md)
- [Behind a router that fragments, clients got other packets' bytes](packets-shared-one-identification.md)
- [`init --image` restored a part of a folder as the whole](part-of-a-folder-restored-as-whole.md)
- [A part of `data` that was bind-mounted elsewhere stayed stale, and a second group imported it](part-of-data-mounted-elsewhere-was-stale.md)
- [Three seconds of read errors at a start unformed the group](passing-read-error-unforms-the-group.md)
- [Patching a call rewrote another instruction](patch-rewrote-another-instruction.md)
- [An `upgrade` that was paused left the old runtime frozen](paused-upgrade-left-the-runtime-frozen.md)
- [A change of `data` that the server had not taken up emptied views and uncovered the folder](pending-data-change-uncovered-a-folder.md)
- [With `vm.memfd_noexec = 1`, no upgraded replica could run its group's runtime](pinned-runtime-was-not-executable.md)
- [An upload hung behind a gateway that could not send, if the client's own window was shut](pipelined-upload-hung-behind-a-mute-gateway.md)
- [`flock` and `lockf` failed on a pipe](pipes-cannot-be-locked.md)
- [Another user's named pipe in `/tmp` passed for a new file](planted-pipe-passed-for-a-new-file.md)
- [A server that polls for input got it in tiny parts](polling-reader-slowed-its-uploads.md)
- [Another user could share a port, `ppoll` missed a signal, and a reopened pipe shared its flags](ports-polls-and-reopened-pipes-differ-from-linux.md)
- [An epoll server with a mapped file never came back from a power loss](prefetching-changed-replicated-state.md)
- [A `prefill` kept a rebuild from ending](prefill-kept-a-rebuild-from-ending.md)
- [`prefill` left out a block that two replicas had](prefill-left-out-a-block.md)
- [A primary whose machine dropped large incoming frames never yielded](primary-deaf-to-large-frames.md)
- [A primary gave up a slow loan, and cut its own memory](primary-gave-up-a-slow-loan.md)
- [A primary whose entries reached neither backup never yielded](primary-whose-entries-reach-nobody.md)
- [A primary whose host lacked the server kept the group down](primary-without-the-server-kept-its-role.md)
- [`/proc` showed more than Linux to a process with two identities](proc-ignored-the-file-user.md)
- ["Protected" just after a stalled primary was deposed](protected-after-a-stalled-primary-was-deposed.md)
- ["Protected" while the backups can pass each other only small frames](protected-with-a-narrow-path-between-backups.md)
- ["Protected" while the backups could not reach each other](protected-with-backups-apart.md)
- [`status` said "protected" while two disks were full](protected-with-full-disks.md)
- [`status` says "protected" with one gateway left](protected-with-one-gateway-left.md)
- [`status` said "protected" with two replicas on one machine](protected-with-two-replicas-on-one-machine.md)
- [A gateway whose links queued for half a second dropped output, and clients waited for many](queued-links-made-a-gateway-drop-output.md)
- [A read after a FIN and a reset gave ECONNRESET](read-after-fin-and-reset.md)
- [After a few seconds of read errors, each replica wrote over its own sound checkpoint](read-errors-destroyed-the-checkpoint.md)
- [A returning replica was ready with seconds of log to run](ready-with-seconds-of-log-to-run.md)
- [A rebuild copied one replica's wrong memory, and the two outvoted the third](rebuild-copied-wrong-memory.md)
- [A rebuild hid that a disk's reads were stuck](rebuild-hid-a-stuck-read.md)
- [A rebuild asked a backup that could not deliver for ever](rebuild-never-changed-its-source.md)
- [The source of a rebuild committed no checkpoint](rebuild-source-commits-nothing.md)
- [A rebuild waited for a backup that would not cut](rebuild-waited-for-a-backup-that-would-not-cut.md)
- [The servers' shared test failed now and then, when the rebuilt copy handed over](rebuilt-copy-handed-over-in-a-test.md)
- [A rebuilt replica threw its fresh copy away](rebuilt-crowd-is-copied-twice.md)
- [A pool that reconnected was refused, because the server had not seen its closes](reconnecting-pool-is-refused.md)
- [A group that lost its majority at rest refused newcomers a second late](refusal-began-late-at-rest.md)
- [A refused `ftruncate`, FICLONE or `fallocate` had already changed the file](refused-long-calls-had-changed-the-file.md)
- [A gateway's refused reload closed `/health`](refused-reload-closed-health.md)
- [A gateway that refused a reload had already dropped the group](refused-reload-dropped-a-group.md)
- [After a `restart` that gave up, outages ended sessions](refused-stop-let-the-clocks-run.md)
- [A returning replica threw away the last sound copy of a block that had moved](rejoin-dropped-a-moved-block.md)
- [`reload` killed a start script, or reached nobody](reload-hit-the-start-script.md)
- [A group that moved to another pool was cut off from its old pool's servers](reload-left-stale-routes.md)
- [`systemctl reload` succeeded though the node refused the file](reload-succeeded-though-refused.md)
- [Removing a gateway lost an answered write](removed-gateway-took-its-knowledge.md)
- [An outage reset the quiet clients of a gateway that had been removed](removed-gateways-clients-were-not-excused.md)
- [A removed gateway's lease was forgotten](removed-gateways-lease-was-forgotten.md)
- [Removed names kept their blocks](removed-names-kept-their-blocks.md)
- [Removing the first group takes the others off the network](removing-a-group-ends-the-others.md)
- [A reload that took groups off a gateway left `/health` unanswered](removing-groups-blocked-health.md)
- [A rename over one of a file's names passed a folder's quota](rename-over-a-link-passed-a-quota.md)
- [A reload with reordered replicas stopped the service](reordered-replicas-stopped-the-service.md)
- [A repair could delete the last sound copy of a block](repair-deleted-the-last-sound-block.md)
- [`upgrade`, run again beside an empty folder, kept the group down](repeated-upgrade-spoiled-an-empty-folder.md)
- [A second `upgrade` forgot that the server's save had failed](second-upgrade-forgot-a-failed-save.md)
- [A replaced machine that booted again took over its successor's links](replaced-machine-takes-over-links.md)
- [A replaced replica that was only cut off committed writes that were then lost](replaced-replica-formed-a-second-majority.md)
- [The replay after a power loss expired the server's sessions](replay-counted-as-the-servers-time.md)
- [A new primary held all replayed output of `exec` in memory](replayed-exec-output-was-held-in-memory.md)
- [After a power loss the new primary kept all replayed output in memory](replayed-output-was-held-in-memory.md)
- [A replica that `trust` had left out returned, and overwrote later writes](replica-left-out-of-trust-came-back.md)
- [A request that took down whole replicas kept the group down](request-that-kills-whole-replicas.md)
- [Two requests shared a microsecond, and beanstalkd's timeouts stopped](requests-shared-a-microsecond.md)
- [A reload could fail after a minute, though the node had reloaded](reread-lost-its-signal.md)
- [The advised rescue export made the last disk unusable](rescue-export-disables-the-last-disk.md)
- [A rescue exited with 0 and stale files when the newest segment was missing](rescue-without-the-newest-segment.md)
- [A rescued image could not be read back, and a rescued snapshot lacked sound files](rescued-image-could-not-be-read.md)
- [A `data` folder started empty if it was respelled after its link was gone](respelled-after-its-link-was-gone.md)
- [A linked `data` folder was empty once it was named by its real path](respelled-data-folder-was-empty.md)
- [A lagging backup and a background job froze every client](rest-for-a-backup-starved-input.md)
- [`restart` and `reload` reported what a fault could still undo](restart-and-reload-could-be-undone.md)
- [Restarting every node hid a loss that had been detected](restart-hid-a-known-loss.md)
- [`restart` without `--force` got a saving process killed](restart-killed-a-late-save.md)
- [`restart` moved to a runtime that a stopped replica could not run](restart-moved-past-an-unheard-replica.md)
- [`restart` passed while the gateways had the old `ports`](restart-passed-with-old-ports.md)
- [A backup that restarted while no large frame left the primary stalled the group](restarted-backup-waits-for-an-unsent-entry.md)
- [Once a group had logged 1 GiB, a restarted gateway dropped all that it held](restarted-gateway-dropped-what-it-held.md)
- [A replica that keeps restarting prolongs the wait for gateways](restarting-peer-prolongs-the-wait-for-gateways.md)
- [After a resting group's primary crashed, replies that fell due came seconds late](resting-groups-replies-came-late.md)
- [After the machines' memory was lowered, no replica could restore the server](restore-does-not-fit-smaller-machines.md)
- [`init --image` dropped a rescued image's `lost+found` in silence](restore-dropped-rescued-files.md)
- [A restore filled sparse heaps with huge pages, and never ended](restore-fills-sparse-heaps.md)
- [A restore imported the folder that had been replaced](restore-imports-the-replaced-folder.md)
- [Workers within the limit on mappings could never be restored](restore-ran-out-of-mappings.md)
- [A primary that was restored to disk got an idle server killed](restore-to-disk-lowered-the-grant.md)
- [A restore remembered what it had found in a bad block's zeros](restore-remembered-a-bad-blocks-zeros.md)
- [The primary's role circled among machines that each ran a gateway](role-circled-beside-gateways.md)
- [After a roll from 0.5.0, two runtimes died at every checkpoint](roll-killed-runtimes-at-every-checkpoint.md)
- [`roll` undid the operator's `drain`](roll-undid-a-drain.md)
- [A removed file's room came too late for the file that replaced it](room-of-a-removed-file-came-late.md)
- [The stored runtime program took the server's room](runtime-program-took-the-servers-room.md)
- [While the clock was late, dates that the server made for files were late](samba-tells-an-open-files-late-time.md)
- [Rolling the only gateway ended SMB sessions amid a lease break](samba-took-a-zero-timeout-for-its-least.md)
- [A save that grew at a limit lost both versions](save-that-grew-lost-both-versions.md)
- [A stream loses its room when its document is closed](stream-loses-its-room-at-the-close.md)
- [A stuck disk kept a new holder out, and nobody was served](stuck-disk-kept-a-new-holder-out.md)
- [A thin disk image could not be emptied on a half-empty volume](thin-image-could-not-be-emptied.md)
- [`init` imported a torn file that was written through a mapping](init-imported-a-torn-mapped-file.md)
- [Moving Samba in voided the access lists that go by inode number](init-voided-lists-that-go-by-inode.md)
- [On btrfs, deleted files kept their room](btrfs-kept-freed-room.md)
- [Under a cover, some stale files stayed where a snapshot shows them](some-stale-files-stayed-in-place.md)
- [One file can fill the room for rescued versions](one-file-can-fill-the-room-for-rescues.md)
- [A slow save that was begun anew lost its room](save-begun-anew-lost-its-room.md)
- [A save could not overwrite itself after a snapshot or a clone](save-could-not-overwrite-itself.md)
- [`scp` over a partly shared file left neither version](save-in-place-stopped-at-shared-blocks.md)
- [`xsave` past the end of a mapped file raised SIGSEGV instead of SIGBUS](save-past-a-files-end-raised-sigsegv.md)
- [Saving over a file on a full volume failed, and left it empty](saving-on-a-full-volume-emptied-the-file.md)
- [Saving over a file on a full volume fell one block short](saving-on-a-full-volume-fell-a-block-short.md)
- [Saving over a file with a hole, or after allocating it, fell short](saving-over-a-file-with-a-hole-fell-short.md)
- [Saving over a file that a snapshot or a clone shared left it empty](saving-over-a-shared-file-emptied-it.md)
- [Saving over a named stream lost it](saving-over-a-stream-lost-it.md)
- [Schedules did not count from midnight](schedules-did-not-count-from-midnight.md)
- [A renamed `data` folder started empty if the server had written beside it in `/tmp`](scratch-copy-hid-a-rename.md)
- [A user at her quota filled the share through `/tmp`](scratch-files-counted-for-no-quota.md)
- [`export` left out the server's scratch files](scratch-files-were-not-exported.md)
- [After a restore, the handle of one scratch folder opened another](scratch-folders-shared-a-handle.md)
- [One machine's second bad byte passed for a server that is not deterministic](second-bad-byte-passed-for-nondeterminism.md)
- [A second group on the same folder imported the files from before the first](second-group-imported-stale-files.md)
- [A file's second loan had only the rest of the first one's hour](second-loan-had-the-rest-of-an-hour.md)
- [A second salvage deleted the only copy of the log](second-salvage-deletes-the-log.md)
- [Seeking in a snapshot of a once-sparse file held every client](seeking-in-a-filled-hole-held-everyone.md)
- [A forking server that exited with 0 was not started again](session-taken-for-a-daemon.md)
- [A folder that two groups shared showed one group's files](shared-folder-shows-one-group.md)
- [The server was shown a model whose instructions an Intel host lacks](shown-model-lacks-its-instructions.md)
- [Shrinking windows lose closed uploads, or hang them for a minute](shrinking-windows-hang-uploads.md)
- [Any user could kill root's server with SIGIO](sigio-killed-other-users-processes.md)
- [`export --skip-damaged` dropped a folder's sound files](skip-damaged-drops-sound-files.md)
- [A backup that was behind hung in a move to another runtime](slow-backup-hung-in-a-move.md)
- [A backup that is a little slow never caught up](slow-backup-never-catches-up.md)
- [A slow backup's log grew without bound](slow-backups-log-grew-without-bound.md)
- [One slow checkpoint failed a view](slow-checkpoint-failed-a-view.md)
- [A process whose exit took minutes kept the group down](slow-exit-keeps-the-group-down.md)
- [A gateway that was only slow had its clients' output sent through one that could not reach them](slow-gateway-sends-output-astray.md)
- [One slow host file held up all others, and `exec`](slow-host-file-blocked-all-others.md)
- [A slow name server is never heard, and a dead one fails lookups at the live one](slow-name-server-is-never-heard.md)
- [A server that is slow to wake got uploads 128 bytes at a time](slow-waking-server-starved-uploads.md)
- [Thousands of clients that send and never read can get the server killed](small-buffers-outgrow-a-small-machine.md)
- [Small checks between users were missing](small-checks-between-users-were-missing.md)
- [A small log outgrew its allowance](small-log-outgrows-its-allowance.md)
- [Small writes to a Unix stream socket were torn](small-writes-to-a-unix-socket-are-torn.md)
- [A snapshot amid a save on a full volume lost both versions](snapshot-amid-a-save-lost-the-file.md)
- [Snapshots had names from the future, which could recur](snapshot-names-lay-in-the-future.md)
- [A snapshot let anyone past a web server's password](snapshot-went-round-a-password.md)
- [After a restore, a snapshot's handle opened another version](snapshots-handle-opened-another-after-a-restore.md)
- [Snapshots of a full share used up the room for log-ons](snapshots-kept-scratch-files.md)
- [A snapshot of the host's disk saved the files from before `init`](snapshots-save-the-stale-original.md)
- [Changes to the folders above a mount, to `logs` folders and to removed scratch folders never showed](some-host-folders-never-changed.md)
- [A sparse file took three times its quota](sparse-file-took-three-times-its-quota.md)
- [A thread that waited for a spin lock froze the server](spin-lock-freezes-the-server.md)
- [sshd from OpenSSH 10.4 on ended every connection](sshd-needs-seccomp.md)
- [A held acknowledgment dropped unsent output after 4 GiB](stale-acknowledgment-after-a-wrap.md)
- [A gateway that lost its clients' side, or its lease, hung clients that only receive](stalled-gateway-hangs-subscribers.md)
- [`status` on a busy machine called sound groups DOWN](stalled-status-called-groups-down.md)
- [A gateway that came and went while the other was away took a write along](stand-in-gateway-takes-a-write-along.md)
- [Static arrays escaped the memory limits](static-arrays-escape-memory-limits.md)
- [`status` advised `trust` while the group served](status-advised-trust-while-serving.md)
- [`status` called a serving group down](status-called-a-serving-group-down.md)
- [`status` exited with 0 after a change that only the gateways had taken](status-missed-a-refused-change.md)
- [`status` said "protected" while the gateways had the old `ports`](status-missed-the-gateways-ports.md)
- [`status` said DOWN if its one reading fell in an election](status-said-down-in-an-election.md)
- [`status` said that the running runtime waited for a restart](status-said-that-the-running-runtime-waits.md)
- [A stopped cover showed the stale files of a bind-mounted folder](stopped-cover-shows-bind-mounted-folder.md)
- [A backup with a stuck disk was chosen as a source](stuck-disk-chosen-as-source.md)
- [A stuck or slow disk on a backup filled its memory](stuck-disk-fills-a-backups-memory.md)
- [A host file that hung on the primary stalled the group](stuck-host-file-stalls-the-group.md)
- [Many stuck host files held up all the others](stuck-host-files-blocked-the-rest.md)
- [With two disks stuck, new connections hung and sessions expired](stuck-majority-was-no-outage.md)
- [A revoked host file stayed readable if a folder above it was swapped](swapped-host-folder-kept-a-revoked-file.md)
- [The sweep of a crowd ran on the server's own core](sweep-of-a-crowd-paused-clients.md)
- [A crowd of processes stayed on a busy core](crowd-stayed-on-a-busy-core.md)
- [`switchover` failed if the primary changed just as it asked](switchover-asked-a-former-primary.md)
- [Each takeover began the search for a client's gateway again](takeover-forgot-a-detour.md)
- [A thread that waited for its child's SIGCHLD never got it](thread-never-got-its-childs-signal.md)
- [Three kinds of save lost a file at a limit](three-kinds-of-save-keep-no-room.md)
- [A primary whose server alone was throttled kept the role](throttled-server-kept-the-role.md)
- [Amid a roll, a backup that knew of no dispute answered from its wrong memory](tie-was-handed-to-an-old-backup.md)
- [A timer's signal was lost, a periodic timer lost its phase, and `read` gave a false EFAULT](timers-and-reads-differ-from-linux.md)
- [POSIX timers that shared a standard signal lost their expiries](timers-that-share-a-signal-are-lost.md)
- [Many POSIX timers took quadratic time](timers-took-quadratic-time.md)
- [`check`, `lab up` and `doctor` passed servers that did not serve, and a power loss erased `history`](tools-pass-what-does-not-serve.md)
- [The tools passed gateways that served nobody, and failed some that served](tools-passed-a-gateway-that-served-nobody.md)
- [A database that was shrunk held its old room for good](trimmed-database-kept-its-old-room.md)
- [A checkpoint and a restart hid a loss from a gateway that was heard late](trimmed-log-hid-a-loss.md)
- [Bringing back the disks that had the lost entry did not help](true-disks-did-not-end-the-stall.md)
- [`trust` made another group's state folder the primary](trust-made-a-foreign-folder-primary.md)
- [`trust` ended every connection of a group that had recovered](trust-restarted-a-recovered-group.md)
- [`trust` went on without a disk that it had shown as trusted](trust-went-on-without-a-disk-that-it-showed.md)
- [A command's write on three disks was lost with a damaged and an empty one](two-bad-logs-lost-a-commands-write.md)
- [Two bad logs waited for the third, and then outvoted it](two-bad-logs-outvoted-the-third.md)
- [Two bad logs went on without a command's write, once they had seen the third](two-bad-logs-went-on-once-they-had-seen-the-third.md)
- [A connection between two groups hung when both failed over together](two-groups-that-failed-over-together-hung.md)
- [Two old disks lost an answered write silently, though a gateway knew of it](two-old-disks-lost-a-write.md)
- [Two `restart` commands at once ended the server's save](two-restarts-signalled-twice.md)
- [Two `roll`s at once took out both gateways](two-rolls-took-out-both-gateways.md)
- [Two uses of `trust` began the same age, and the earlier outranked the later](two-uses-of-trust-began-one-age.md)
- [After 65,536 UDP peers, datagrams to new ones were lost](udp-peers-are-never-forgotten.md)
- [A laggard dropped one of the last two copies of the state](unheard-peer-was-taken-to-have-state.md)
- [An added `data` folder that the primary could not inspect was open to all](unknown-added-folder-was-open.md)
- [After a partial upgrade and going back, the only way offered lost the later writes](upgrade-advised-dropping-later-writes.md)
- [`upgrade` believed a wrapper that exits with 0](upgrade-believed-a-wrapper.md)
- [`upgrade` made the server's save fail beside a cover, and went on](upgrade-broke-the-save-beside-a-cover.md)
- [An upgrade closed folders inside a `data` folder](upgrade-closed-folders-in-data.md)
- [An upgrade from 0.3.0 said nothing of a save that failed at once](upgrade-hid-a-failed-save.md)
- [`upgrade --kill` ended a replay in a long computation, and lost confirmed files](upgrade-killed-a-replayed-computation.md)
- [`upgrade` killed a wrapper's child before it had saved](upgrade-killed-a-wrappers-child.md)
- [`upgrade` could not take a folder of 0.3.0, and a replica advised emptying it](upgrade-knew-only-one-release.md)
- [After going back to 0.3.0, a crashed server was not started again](upgrade-left-a-stop-of-a-year.md)
- [An upgrade let the old release kill the server, unsaved](upgrade-let-the-replay-kill-the-server.md)
- [`upgrade` passed over the failed save of a server that a script starts](upgrade-misses-a-wrapped-servers-failed-save.md)
- [An upgrade that was slow to look let the old release kill the server, unsaved](upgrade-raced-the-second-death.md)
- [An upgrade gave a scratch folder back to the host's owner and mode](upgrade-reopened-a-scratch-folder.md)
- [Running `upgrade` again signalled a server in the middle of its save](upgrade-run-again-signalled-twice.md)
- [A linked folder that left `data` around an upgrade showed its stale copy](upgrade-served-a-linked-folders-stale-copy.md)
- [`upgrade` gave up on a signal that had only just been sent](upgrade-timed-a-signal-too-early.md)
- [An upgrade undid the server's removals and renames of the host's names](upgrade-undid-removals-in-scratch.md)
- [`upgrade` withheld the stop signal because of a `restart` long past](upgrade-withheld-its-signal.md)
- [An upload that met a rename cut the renamed file short](upload-cut-a-renamed-file-short.md)
- [An urgent byte could be read after a reset](urgent-byte-after-a-reset.md)
- [A view applied a renamed folder's old access list](view-keeps-renamed-folders-access-list.md)
- [A view of one path opened what a closed folder above it guarded](view-of-one-path-drops-closed-folder.md)
- [A view of one path showed its top folder's attributes to anyone](view-showed-a-guarded-tops-attributes.md)
- [A backup of a cover saved the top folder's old owner and mode](view-showed-its-top-as-it-was.md)
- [Each new program on a busy view waited for a checkpoint](views-waited-for-each-program.md)
- [Changing `data` could hide files or bring old ones back, and `export` could omit a folder](volume-did-not-know-its-data-folders.md)
- [A voter deposed the replica that it had just elected](voter-deposed-the-replica-that-it-had-elected.md)
- [A call into the vsyscall page gave each host's own time](vsyscall-page-gave-the-hosts-time.md)
- [Connections that waited for `accept` filled the memory, and the server was killed](waiting-connections-get-the-server-killed.md)
- [Watching a host file in a scratch folder froze it for good](watched-host-file-never-changed.md)
- [A folder's watchers missed what NFS clients wrote](watchers-missed-files-opened-by-handle.md)
- [Widening `data` made a closed folder root's, with mode 0755](widening-data-opened-a-folder.md)
- [A listener on all addresses took clients from one on the virtual address](wildcard-listener-takes-turns.md)
- [A call that was woken judged its arguments afresh](woken-call-looked-at-its-arguments-again.md)
- [A write that `exec` had confirmed was lost with one disk](write-confirmed-by-exec-was-lost.md)
- [inotify reported a write under another of the file's names](write-was-announced-under-another-name.md)
- [One backup's wrong memory spread with a borrowed image](wrong-memory-spreads-with-an-image.md)
- [A server that reads the x87 unit's instruction pointer could diverge](x87-instruction-pointer.md)
- [What `xsave` stored depended on the host's signals, and nothing compared a group's processors](xsave-header-depends-on-the-host.md)
- [On Intel with AMX, `xsave` overwrote 8 KB of the server's memory](xsave-overruns-its-area.md)
- [Threads that loop on calls kept all input from the server](yielding-loop-delays-others.md)
- [A gateway dropped young packets together with old ones](young-packets-expired-with-old-ones.md)
- [A pipelining client came to seem free](pipelining-client-came-to-seem-free.md)
- [A restored copy took its clients' turns in another order](restored-copy-took-turns-in-another-order.md)
- [A bad index block was never mended in earlier rounds](a-bad-index-block-was-never-mended-in-earlier-rounds.md)
- [A folder that had left `data` gave EREMOTE while its cover was being removed](a-dropped-folder-was-refused-as-its-cover-went.md)
- [A far copy on btrfs's RAID1 could not be repaired by it](a-far-copy-lost-btrfs-self-repair.md)
- [A fleet's machine left its folders uncovered until its state disk was mounted](a-locked-state-disk-uncovered-a-fleets-folders.md)
- [A lost index block stopped the mending of all others](a-lost-index-block-stopped-all-mending.md)
- [Without its own manifest, the mirror overwrote every round](a-lost-manifest-overwrote-every-round.md)
- [A mirror's key read the hosts' secrets](a-mirrors-key-read-the-hosts-secrets.md)
- [A passing read error destroyed a round of the far copy](a-passing-read-error-destroyed-a-round.md)
- [After a restore the far copy stopped, and nothing said so](a-refused-mirror-vanished-from-status.md)
- [A machine whose replica had moved showed an empty folder after its next boot](a-replaced-machine-showed-an-empty-folder-after-a-boot.md)
- [A restart of the mirror cleared its report of damage](a-restart-of-the-mirror-forgot-its-damage.md)
- [A user's folder hid the rescued files](a-users-folder-hid-the-rescued-files.md)
- [A view gave a new job an old file that another program had just looked at](a-view-answered-a-new-job-from-the-kernels-cache.md)
- [Addresses recurred at each start, so NFS clients with Kerberos hung](addresses-recurred-at-each-start.md)
- [`--adopt` overwrote the replica of another group](adopt-overwrote-another-groups-replica.md)
- [The way back kept the old disk's bad blocks](adopting-kept-the-old-disks-bad-blocks.md)
- [Alerts were silent for want of a metric, or after a drain](alerts-were-silent-for-want-of-a-metric.md)
- [A fragment that had allocated its length replaced the whole version](allocated-fragment-replaced-the-whole-version.md)
- [An interrupted `promote --into` could not be run again](an-interrupted-drill-could-not-be-repeated.md)
- [An `upgrade` that was killed during the save went on from a failed one](an-interrupted-upgrade-went-on-from-a-failed-save.md)
- [A cover of the old release outlived the upgrade, and a new setting blinded it](an-old-cover-outlived-the-upgrade.md)
- [Of two edits of one applied file, one was lost](apply-lost-an-edit.md)
- [`namespace apply` made a twin of a folder whose name is not ASCII](apply-makes-a-twin-of-a-folder.md)
- [No store could be made in a btrfs folder with a compression flag](btrfs-compression-flag-refused-a-store.md)
- [Cancelled uploads aborted one replica after another, or stalled everyone](cancelled-uploads-aborted-replicas.md)
- [A machine with a moved or cloned disk blocked the repair](cloned-disk-blocked-a-repair.md)
- [A far copy or an image lacked the latest quotas and schedules](copies-lacked-the-latest-quotas.md)
- [A counting point behind a `lock` prefix killed the server](counting-point-behind-a-lock-prefix.md)
- [One slow request broke every later start of Node, or of Go in FIPS mode](counting-point-broke-later-starts.md)
- [A counting point hid later changes to generated code in a file](counting-point-hid-changes-to-mapped-code.md)
- [One cut link retired a live gateway, whose clients then stalled for good](cut-link-retired-a-live-gateway.md)
- [`doctor` misjudged native nftables rules, and gave commands that did not help](doctor-misjudged-native-firewalls.md)
- [A drained machine was given replicas, and could not get its own back](drain-did-not-know-machines.md)
- [Each `dlopen` leaked a mapping for each counting point](each-dlopen-leaked-trampolines.md)
- [Earlier saves dropped the version of an open save](earlier-saves-dropped-an-open-saves-version.md)
- [Emptied copies filled the volume past a quota](emptied-copies-filled-the-volume.md)
- [A shortened file kept its quota over NFS](emptied-file-kept-its-quota-over-nfs.md)
- [With half the machines off, a crash hung `exec`](exec-hung-with-half-the-machines-off.md)
- [`exec`, `drain` and `roll` went by a file that lagged behind a move](exec-was-killed-after-a-move.md)
- [`status` said "protected" while state disks had failed](failed-state-disk-passed-for-healthy.md)
- [A long first run passed for an outage, and restarted the server](first-run-passed-for-an-outage.md)
- [A freeze counted as processor time, and a worker was killed](freeze-counted-as-processor-time.md)
- [Runtimes that lacked a processor got a healthy worker killed](frozen-copies-got-a-worker-killed.md)
- [Full disks deleted rescued files for good](full-disks-deleted-rescued-files.md)
- [After a restore and a power loss, the given-up group served](given-up-group-served-after-a-power-loss.md)
- [Joining a namespace by the manual voided a server's access lists](joining-a-namespace-changes-sambas-identity.md)
- [`restart --keep-sessions` gave the ports to a server that had died](keep-sessions-kept-a-dead-server.md)
- [`restart --keep-sessions` ran two stores side by side](keep-sessions-ran-two-stores.md)
- [A replica that `trust` had left out ousted the new members](left-out-replica-ousted-the-trusted-ones.md)
- [The log was kept for a dead replica's checkpoint](log-was-kept-for-a-dead-replica.md)
- [Logs filled their own devices, and the group stayed down](logs-filled-their-own-devices.md)
- [A loop of large copies took no turns, and its worker was killed](loop-of-large-copies-took-no-turns.md)
- [After process ids wrapped, a user could kill root's server](lowest-thread-passed-for-the-process.md)
- [A machine deleted the only disk of another history](machine-deleted-another-historys-disk.md)
- [Mapping over a trampoline killed the server](mapping-over-a-trampoline.md)
- [A masked cover kept a fleet's replica from starting](masked-cover-kept-a-replica-down.md)
- [A folder's move broke symbolic links that Samba follows](move-breaks-symbolic-links.md)
- [A folder's move brought a deleted file back](move-brings-a-deleted-file-back.md)
- [A folder's move cut a save in another folder, and kept no version](move-cuts-a-save-in-another-folder.md)
- [In a domain, a folder's move gave it to another user](move-gives-a-folder-to-another-domains-user.md)
- [A folder's move gave a held NFS lock to a second client](move-gives-a-lock-to-a-second-client.md)
- [A folder's move killed Samba's notifier](move-kills-sambas-notifier.md)
- [A folder's move left a new folder without its access list](move-leaves-a-folder-without-its-access-list.md)
- [A move missed a save that opened its file twice, and reported a finished one](move-missed-a-save-that-opened-twice.md)
- [A folder's move opened it to users whom the top of its share kept out](move-opens-a-guarded-folder.md)
- [A folder's move overfilled the quota of the other group's share](move-overfills-a-quota.md)
- [`move` beside a stuck disk stopped a group that was serving](move-stopped-a-group-beside-a-stuck-disk.md)
- [A folder's move that met a quota left it closed](move-that-meets-a-quota-stays-closed.md)
- [Amid a roll, a replica at a new address never rejoined](new-address-amid-a-roll-never-rejoined.md)
- [Clients over IPv6, or in a crowd, got an NFS server restarted after a short outage](nfs-clients-were-not-hurried.md)
- [Old machines that returned undid a restore on new ones](old-machines-undid-a-restore.md)
- [An old replica that returned amid a restore took over the new ones](old-replica-took-over-a-restore.md)
- [On a last disk, one bad block cost a rescue every write since the checkpoint](one-bad-block-cost-a-rescue-the-whole-log.md)
- [One bad block on one backup left a hole in every later round](one-bad-block-left-a-hole-in-every-later-round.md)
- [One bad block made `promote --into` fail](one-bad-block-made-every-drill-fail.md)
- [One machine's bad memory was reported as a server that is not deterministic](one-bad-chip-was-blamed-on-the-server.md)
- [One bad round file made the mirror overwrite all other rounds](one-bad-round-file-overwrote-the-other-rounds.md)
- [One full disk failed every `apply`, and one bad address kept a gateway from starting](one-nodes-trouble-failed-the-whole-file.md)
- [One user took all places for rescued files](one-user-took-all-places-for-rescued-files.md)
- [One user's rescued files took all the room for old versions](one-user-took-the-gap-for-old-versions.md)
- [An expired password worked in a namespace's other groups](password-rules-hold-in-one-group.md)
- [A power loss amid a move kept the group down, with every disk back](power-loss-amid-a-move-kept-the-group-down.md)
- [`promote` passed over a `data` folder that the far site did not list](promote-passed-over-an-unlisted-data-folder.md)
- [`promote` took a damaged round in silence, and deleted the sound ones](promote-took-a-damaged-round-in-silence.md)
- [A refused append made a whole file pass for the remains of a save](refused-append-made-a-file-pass-for-remains.md)
- [A refused start moved to another host, which served the folder empty](refused-start-moved-to-another-host.md)
- [A repair gave the seat to a full machine](repair-chose-a-full-machine.md)
- [A replaced replica and an earlier gateway vouched for an emptied one](replaced-replica-vouched-beside-an-earlier-gateway.md)
- [Replacing a damaged file kept its bad block](replacing-a-damaged-file-kept-its-block.md)
- [A rescue exited with 0 when both the newest segment and its record were missing](rescue-without-the-record-of-the-newest-segment.md)
- [Rescued files made an image too large to restore](rescued-files-made-an-image-too-large.md)
- [`trust` said that nothing was lost, after a replaced disk had vouched for the others](reseated-disk-vouched-for-a-tenure-it-missed.md)
- [A fleet's restore took another machine's files, or changed things and denied it](restore-passed-over-its-source.md)
- [Restored replicas kept other old versions, and diverged](restored-replicas-kept-other-old-versions.md)
- [A returned machine and a repair waited for each other](returned-machine-and-repair-waited-for-each-other.md)
- [`roll` left a fleet's service on the old release](roll-left-a-fleets-service-on-the-old-release.md)
- [Previous Versions in a namespace turned its access lists and streams off](share-settings-turn-access-lists-off.md)
- [A short clone freed the room of another call](short-clone-freed-another-calls-room.md)
- [A machine that was shut down was never replaced](shut-down-machine-was-never-replaced.md)
- [Starting a replica on a kept copy deleted that copy's log](starting-a-kept-copy-deleted-its-log.md)
- [After a forgotten drill, `status` advised emptying the only copy](status-advised-emptying-a-promoted-copy.md)
- [Strict seccomp killed a worker that read the time](strict-seccomp-forbade-the-time.md)
- [Replicas on btrfs subvolumes each counted on the whole disk](subvolumes-each-counted-on-the-whole-disk.md)
- [A mirror's restart gave up the room for a promotion](a-mirrors-restart-gave-up-its-room.md)
- [`--adopt` left a log that was on its own device](adopting-left-a-log-on-its-own-device.md)
- [An uncommitted tail seemed to lead to a rebuilt log](an-uncommitted-tail-seemed-to-join-a-rebuilt-log.md)
- [`doctor` called a btrfs encrypted though one of its disks was plain](doctor-looked-at-one-device-of-a-btrfs.md)
- [After all state was lost, `init` imported the stale files without a word](init-imported-stale-files-after-all-state-was-lost.md)
- [Moving the log on failed under systemd, and left the old log behind](log-could-not-leave-a-read-only-folder.md)
- [A small machine that was down stopped binding the server](absent-machine-stopped-binding.md)
- [The cache of mapped files got their reader killed](file-cache-got-its-reader-killed.md)
- [A neighbour got a server killed within its `memory_limit`](neighbour-killed-a-server-within-memory-limit.md)
- [A repair chose too small a machine, and Redis aborted](repair-chose-too-small-a-machine.md)
- [A restored primary counted too little, and the next primary killed the server](restored-primary-counted-too-little.md)
- [A System V segment kept a group down for good](segment-kept-a-group-down.md)
- [A sparse heap was restored to the disk at thirteen times its size](sparse-heap-filled-the-disk.md)
- [Small host files took memory as soon as they were mapped](untouched-host-files-took-memory.md)
- [A weighing never saw the memory that was restored to the disk](weighing-missed-the-disk.md)
- [A copy of wrong memory was called ready just before its verdict](copy-in-doubt-was-called-ready.md)
- [A copy took more of a tight disk than the log could spare](copy-took-too-much-of-a-tight-disk.md)
- [Writes into holes parked all of a server's workers](holes-parked-a-servers-workers.md)
- [A joiner cut a checkpoint just as it became ready](joiner-cut-as-it-became-ready.md)
- [At the mean load, a young log committed the file system's journal with each write](mean-load-left-segments-unfilled.md)
- [An NFS client wrote on past what a restore or `trust` had lost](nfs-client-writes-past-a-restore.md)
- [A link's one connection held all clients back](one-connection-held-all-clients-back.md)
- [The primary rested for a slow backup until a crowd waited for seconds](rest-for-a-backup-paused-a-crowd.md)
- [A backup that was gaining threw its server away for a copy](shortcut-was-priced-by-an-empty-server.md)
- [After a power loss at the hot load, clients waited 12 to 18 s more](slow-recovery-after-a-power-loss.md)
- [A source was made to copy from its own joiner](source-copied-from-its-own-joiner.md)
- [A copy whose sweep had passed put itself in doubt again, and replayed without end](passed-copy-doubted-itself-again.md)

## Not reproduced, or not a fault of the system

- [The audit could not crash a volatile disk that had already failed](audit-could-not-crash-a-volatile-disk-that-had-failed.md)
- [The audit flagged promise 5 in a window that was meant to be empty](audit-judged-a-window-that-was-meant-to-be-empty.md)
- [Three audits missed 1.5 s on a saturated host](audit-seeds-missed-the-bound.md)
- [A volatile disk sometimes flushed its cache by itself](volatile-disk-flushed-by-itself.md)
- [The load generator reported a wrong reply from diod at `memory_limit`](wrong-reply-at-the-memory-limit.md)
