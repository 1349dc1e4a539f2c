# Which fleet, and which group, has a name?

## The problem

In 0.7.0 a fleet's file had only a number, and a placed group only a name and the number of the file that founded it. Model testers brought old machines and disks back, and five things went wrong:

- New machines numbered their files from 1, so the lost fleet's file 6 [undid a restore](bugs/old-machines-undid-a-restore.md).
- A restarted gateway [went by the minority that answered](bugs/given-up-group-served-after-a-power-loss.md), which was the given-up group.
- Empty replicas [joined the first group that called](bugs/old-replica-took-over-a-restore.md).
- A machine [deleted the only disk of another history](bugs/machine-deleted-another-historys-disk.md).
- A machine [took a cloned disk's records for its own](bugs/cloned-disk-blocked-a-repair.md).

The rule now is that counters compare only under one random id, and that nothing is joined or deleted unless the ids match.

## The fleet's id

| Option | Verdict |
|---|---|
| Ask the gateways for their number, and go on from there | Not enough. The old machines may have a greater one, and can be given more files. |
| One random id, and files of different ids never compare | The plan. But a gateway that stores its file could then never follow a restore on new machines. And two sides of one fleet, each with a majority of its own next file, would still race by numbers. |
| Order fleets by the date of their first file | No answer may depend on a clock. |
| **A lineage of ids, as a group has for `trust`** | Chosen, with the same type. A first file descends from what the gateways have. A file that lacks a majority of the present machines begins a history too, so the side that the operator gave up cannot prevail. |

Two histories of which neither knew are foreign, and only the operator chooses: by a gateway's own file, or by deleting a machine's stored one.
One rare case costs that step for nothing. A fleet's first `apply` may reach only a minority, which is away during the second.

0.7.0 drops members that it does not know, but passes `foundings` on whole. So the ids are kept there, under keys that no name can have. A group's key includes the founding's number, so that it lapses if a command of 0.7.0 founds the group again.
While a machine that answers has 0.7.0, a new group gets no id beforehand, since its first replica might draw another.

## When the name changes hands

The plan was to form the new group first, and to give it the name last. That would have removed the step that takes a failed restore back. I kept the old order:

- Replicas read their settings from the applied file, so the group must be in it before it is placed. For a removed group, that alone puts the old replicas back in service.
- A mark to prevent that means nothing to a machine of 0.7.0, which does heed a raised founding.
- The old group would confirm writes throughout an import of hours, all of which would then be lost.

The cost stays: after an interrupted restore, the way back to the old group is an export.

`init` no longer reuses the empty replicas of a failed attempt. That saved one `apply`, but would now form two sets of files under one id. It was also how `--from` came to be passed over.

## What a gateway may go by

| Option | Verdict |
|---|---|
| Always wait for a majority of the machines | Not enough by itself: the gateway's own file may list only the old machines. |
| Store the file | Not enough by itself: the gateway may have been down during the restore. |
| Store it, and have each restore need all of the group's gateways | The first choice, since the wait falls on an operator and not on clients. But a gateway whose disk was put back, or that was taken out of the file for the restore, then led clients to the old group. |
| **All three** | Chosen. A gateway that starts waits for a majority of its stored file's machines, or for another gateway that has had one. |

The cost is that a pool whose gateways all restart while half of the machines are off serves nobody, though some of its groups work. That lasts until more machines return, or the operator applies a file without the dead ones.
The two cases look the same to the gateway, and one that is wrong loses confirmed writes, so it waits. Half of the machines would be enough to meet any majority, but not to meet a restore that had only the other half.

Commands use the same fact, and ask the gateways if they have no majority. `exec` refuses if it has neither.

## A promoted folder

`promote` makes a group with a new id, while the machines may be down.

| Option | Verdict |
|---|---|
| Let a replica run whichever folder it finds, as 0.7.0 did | That is how old disks took over restores. It also goes by the seats as they were when each replica came, which are wrong after any move. |
| Have `promote` keep the founding's id | A folder that the operator forgot to empty would be of the same group, with a longer log. |
| Refuse, and go back through an image | Safe, but the files are copied twice more while clients wait. |
| **`promote` marks the folder, and `init` founds the group under its id** | Chosen. It is a founding like any other, so old replicas are stopped and the gateways are told. The marked folder is taken last, so `init` can be repeated. |

## What remains

- If the old machines are a majority of their own file, and none of them took part in the restore, they are a whole fleet. [A gateway that knows only them](bugs/old-gateway-leads-to-a-given-up-group.md) leads clients there.
- A cover or an export on a machine of a given-up group goes by that machine, until it has heard of the later file.
