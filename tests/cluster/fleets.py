"""Labs whose groups are placed on shared machines."""

import json

from harness.lab import wait_for


def start_fleet(start_lab, server, replace_after="3s", set=(), **options):
    return start_lab(server, set=[f'replace_after = "{replace_after}"', *set], **options)


def survey(lab):
    return json.loads(lab.understudy("status", "--json", check=False).stdout)


def placement(lab):
    """The machine of each replica."""
    return {replica["name"]: replica["machine"]
            for group in survey(lab)["groups"] for replica in group["replicas"]}


def wait_whole(lab, without=(), timeout=90):
    """Until every replica is ready, on none of those machines. Each group has three zones."""
    def whole():
        groups = survey(lab)["groups"]
        return all(replica["ready"] and replica["machine"] not in without
                   for group in groups for replica in group["replicas"]) and groups

    for group in wait_for(whole, "three replicas of each group", timeout):
        assert len({replica["zone"] or replica["machine"] for replica in group["replicas"]}) == 3


def folders_on(lab, machine):
    return sorted(each.name for each in lab.machine(machine).state_folder.iterdir()
                  if not each.name.startswith("."))
