"""A namespace of Samba groups: a move is a disconnection, and changes nobody's rights."""

import contextlib
import itertools
import os
import random
import re
import struct
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
from harness.lab import UNDERSTUDY, wait_for
from harness.namespaces import describe
from harness.rolling import roll
from harness.shares import PASSWORD, USER
from impacket import nmb, smb3, smb3structs as smb
from impacket.smbconnection import SessionError, SMBConnection
from test_folder_moves import Office
from test_known_issues import expect, still_open
from upgrading import old_programs

MOVE = "move", "moving", "--to", "group2"
ALL_SHARED = smb.FILE_SHARE_READ | smb.FILE_SHARE_WRITE | smb.FILE_SHARE_DELETE
DISCONNECTED = OSError, nmb.NetBIOSError

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="smbd changes user")


class Session:
    """It never reconnects."""

    def __init__(self, office, group=0, password=PASSWORD):
        self.socket = office.lab.connect(445, group, timeout=300)
        with mock.patch.object(nmb.NetBIOSTCPSession, "_setup_connection",
                               return_value=self.socket):
            self.smb = SMBConnection("server", "server", preferredDialect=smb.SMB2_DIALECT_21,
                                     timeout=300)
        self.smb.login(USER, password)
        self.tree = self.smb.connectTree("office")

    def open(self, name, how=smb.FILE_OPEN_IF, options=smb.FILE_NON_DIRECTORY_FILE):
        access = smb.FILE_READ_DATA | smb.FILE_WRITE_DATA | smb.DELETE
        return self.smb.createFile(self.tree, name, access, ALL_SHARED, options, how)

    def write(self, file, content):
        self.smb.writeFile(self.tree, file, content)
        return file

    def close(self, file):
        self.smb.closeFile(self.tree, file)

    def make_folders(self, names):
        """All the requests are sent before any is answered, so smbd is always amid one."""
        link, asked = self.smb.getSMBServer(), []
        for name in names:
            request, packet = smb.SMB2Create(), link.SMB_PACKET()
            request["DesiredAccess"], request["ShareAccess"] = smb.FILE_READ_DATA, ALL_SHARED
            request["CreateDisposition"] = smb.FILE_CREATE
            request["CreateOptions"] = smb.FILE_DIRECTORY_FILE
            request["Buffer"] = name.replace("/", "\\").encode("utf-16le")
            request["NameLength"] = len(request["Buffer"])
            packet["Command"], packet["TreeID"] = smb.SMB2_CREATE, self.tree
            packet["Data"] = request
            asked.append(link.sendSMB(packet))
        for name, number in zip(names, asked):
            yield name, link.recvSMB(number)["Status"]


@pytest.fixture
def office(start_lab, request):
    """It may be given the release under which its servers are started."""
    release = getattr(request, "param", None)
    program = old_programs(release) / "understudy" if release else UNDERSTUDY
    # Unlike pytest's own folders, this one can be opened to the share's user.
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        office = Office(start_lab, Path(folder) / "data", samba=True, program=program)
        if release:
            roll(office.lab, UNDERSTUDY, *(node.name for node in office.lab.nodes()))
            office.lab.program = UNDERSTUDY
        office.shell("group1", f"chown {USER}: moving twin")
        yield office


def samba_tool(office, group, script):
    return office.shell(group, f"export SMB_CONF_PATH=$PWD/../state/smb.conf; {script}")


def leave_unfinished(office, top, seed):
    """Returns sessions that have files open, of which some have been deleted or are to be."""
    chance, sessions = random.Random(seed), [Session(office) for _ in range(3)]
    for number in range(24):
        one, other = chance.sample(sessions, 2)
        name = f"{top}/{number}"
        kind = smb.FILE_DIRECTORY_FILE if chance.random() < 0.3 else smb.FILE_NON_DIRECTORY_FILE
        file = one.open(name, options=kind | chance.choice([0, 0, smb.FILE_DELETE_ON_CLOSE]))
        if kind == smb.FILE_NON_DIRECTORY_FILE:
            one.write(file, chance.randbytes(chance.randrange(1, 9000)))
        if chance.random() < 0.4:
            other.close(other.open(name, options=kind | smb.FILE_DELETE_ON_CLOSE))
    return sessions


def outcome(shown):
    """Without what the load has made, and the dates that Samba stores in attributes."""
    def undated(attributes):
        stored = re.sub(b"posix_acl\0".hex() + ".{16}", "", attributes["security.NTACL"])
        return {**attributes, "security.NTACL": stored, "user.DOSATTRIB": None}

    return {path: {**each, "attributes": undated(each["attributes"])}
            for path, each in shown.items() if path and "/busy" not in path}


def test_a_move_under_load_leaves_what_a_disconnection_does(office):
    office.shell("group1", "mkdir -m 777 moving/busy twin/busy")
    cut, kept = (leave_unfinished(office, top, seed=1) for top in ("twin", "moving"))
    bystander = Session(office)
    upload = bystander.open("upload")
    made, numbers = [], itertools.count()

    def load():
        """It comes back at once, until it is told that the folder is elsewhere."""
        while True:
            with contextlib.suppress(*DISCONNECTED):
                session = Session(office)
                for _ in range(10):
                    names = [f"moving/busy/{next(numbers)}" for _ in range(20)]
                    for name, status in session.make_folders(names):
                        if status != 0:
                            return
                        made.append(name.removeprefix("moving"))
                session.socket.close()

    with ThreadPoolExecutor() as threads:
        loads = [threads.submit(load) for _ in range(3)]
        try:
            wait_for(lambda: made, "the load", 120)
            office.namespace(*MOVE)
        finally:
            office.shell("group1", "[ -L moving ] || chmod 0 moving")
        for each in loads:
            each.result()
    bystander.close(bystander.write(upload, b"whole"))
    for session in kept:
        with pytest.raises(DISCONNECTED):
            session.open("other")
    for session in cut:
        session.smb.logoff()

    moved, twin = office.show("group2", "moving", False), office.show("group1", "twin", False)
    assert 5 < len(twin) < 20
    assert outcome(moved) == outcome(twin)
    assert set(made) <= set(moved)
    lists = {path: each["attributes"] for path, each in moved.items() if "/busy/" in path}
    assert [path for path, names in lists.items() if "security.NTACL" not in names] == []


@pytest.mark.parametrize("office", ["0.7.0"], indirect=True)
def test_a_move_from_a_released_runtime_ends_the_sessions_first(office):
    office.namespace("apply")
    office.shell("group1", f"seq 100000 > moving/report; chown {USER} moving/report")
    session = Session(office)
    session.open("moving/owner", options=smb.FILE_DELETE_ON_CLOSE)
    session.write(session.open("moving/report", smb.FILE_OVERWRITE_IF), b"half")
    assert "1 file(s) were being saved" in office.namespace(*MOVE).stderr
    assert office.shell("group2", "ls moving") == "report\n"
    office.shell("group1", "seq 100000 | cmp - .snapshots/rescued/*report*")


def test_sessions_that_a_move_ends_lose_nothing_in_other_folders(office):
    office.shell("group1", f"seq 100000 | tee twin/contract > twin/letter; chown {USER} twin/*")
    inside, newcomer = Session(office), Session(office)
    inside.open("moving/prices")
    inside.write(inside.open("twin/contract", smb.FILE_OVERWRITE_IF), b"half")
    command = office.move_until("Close")
    newcomer.write(newcomer.open("twin/letter", smb.FILE_OVERWRITE_IF), b"half")
    newcomer.open("twin/owner", options=smb.FILE_DELETE_ON_CLOSE)
    with ThreadPoolExecutor() as threads:
        entering = threads.submit(newcomer.open, "moving/prices")
        try:
            wait_for(lambda: "closed for a move" in office.lab.understudy(
                "status", check=False).stdout, "a call to meet the closed folder", 120)
        finally:
            office.shell("group1", "touch /run/go-on")
        assert isinstance(entering.exception(), DISCONNECTED)
    assert command.stderr.read().count("1 file(s) were being saved") == 2
    assert command.wait(120) == 0
    wait_for(lambda: office.shell("group1", "ls twin") == "contract\nletter\n", "the deletion", 60)
    for name in ("contract", "letter"):
        office.shell("group1", f"seq 100000 | cmp - .snapshots/rescued/*{name}*")


def test_a_move_that_would_change_rights_or_break_a_link_is_refused(office):
    session = Session(office)
    held = session.open("moving/prices")
    closed = "O:BAG:BAD:(A;;0x001f01ff;;;BA)"
    obstacles = [
        ("group1", "chmod 750 .", "chmod 755 .", "who may enter"),
        ("group2", "chmod 775 .", "chmod 755 .", "who may write at the top"),
        ("group2", f"sharesec office --setsddl '{closed}'", "sharesec office --delete",
         "other permissions"),
        ("group1", "ln -s ../moving/prices twin/link", "rm twin/link", "link twin/link ->"),
        ("group1", "ln -s ../twin moving/link", "rm moving/link", "link moving/link ->")]
    for group, change, cure, complaint in obstacles:
        samba_tool(office, group, change)
        assert complaint in office.refusal(*MOVE)
        samba_tool(office, group, cure)
    session.close(session.write(held, b"still open"))
    office.shell("group1", "ln -s prices moving/link; ln -s ../moving/link/../../gone twin/link")
    office.namespace(*MOVE)
    assert office.shell("group2", "cat moving/link") == "still open"


def test_apply_shares_the_rules_for_passwords_and_guards_the_identity(office):
    samba_tool(office, "group1", "pdbedit -P 'bad lockout attempt' -C 1")
    office.namespace("apply")
    for password, answer in (("wrong", "LOGON_FAILURE"), (PASSWORD, "LOCKED_OUT")):
        with pytest.raises((SessionError, smb3.SessionError), match=answer):
            Session(office, 1, password)

    identity = samba_tool(office, "group1", "net getlocalsid").split()[-1]
    samba_tool(office, "group1", "net setlocalsid S-1-5-21-1-2-3")
    assert f"net setlocalsid {identity}" in office.refusal("apply")
    assert "another identity" in office.refusal(*MOVE)
    assert identity in samba_tool(office, "group2", "net getlocalsid")


def test_a_move_in_a_domain_is_refused_if_a_number_names_someone_else(start_lab, data, tmp_path):
    """A script stands in for wbinfo, and answers from a table in each group."""
    (tmp_path / "wbinfo").write_text("""#!/bin/sh
for id in $(echo "${1#--unix-ids-to-sids=}" | tr , ' '); do
  cat "../names/$id" 2> /dev/null || echo NOT MAPPED
done""")
    (tmp_path / "sharesec").write_text("#!/bin/sh")
    for tool in ("wbinfo", "sharesec"):
        (tmp_path / tool).chmod(0o755)
    office = Office(start_lab, data, set=[f'environment = ["PATH={tmp_path}:/usr/bin"]'])
    office.file.write_text(describe("smb", data, office.folders).replace(
        'accounts = "group1"', 'realm = "EXAMPLE.COM"\nworkgroup = "EXAMPLE"'))
    office.namespace("apply")
    entries = [(1, 6, 0), (4, 4, 0), (8, 4, 90002), (16, 4, 0), (32, 0, 0)]
    access = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *each) for each in entries)
    office.shell("group1", f"""touch moving/offer; chown 90001 moving/offer; python3 -c '
import os; os.setxattr("moving/offer", "system.posix_acl_access", bytes({list(access)}))'""")

    def name(group, number, sid):
        office.shell(group, f"mkdir -p ../state/names; echo {sid} > ../state/names/{number}")

    name("group1", "u90001", "S-1-5-21-7-1101")
    name("group1", "g90002", "S-1-5-18")
    name("group2", "u90001", "S-1-5-21-7-1102")
    said = office.refusal(*MOVE)
    assert "user 90001, which is S-1-5-21-7-1101 there, and S-1-5-21-7-1102" in said
    name("group2", "u90001", "S-1-5-21-7-1101")
    assert "group 90002, which is S-1-5-18 there, and NOT MAPPED" in office.refusal(*MOVE)
    name("group2", "g90002", "S-1-5-18")
    office.namespace(*MOVE)


@still_open("smb-clients-may-keep-an-old-link")
def test_a_link_that_a_client_may_keep_leads_to_the_folder(office):
    client = Session(office, 1)
    link = client.smb.getSMBServer()
    asked = struct.pack("<H", 3) + "\\server\\office\\moving\0".encode("utf-16le")
    referral = link.ioctl(client.smb.connectTree("IPC$"), None, smb.FSCTL_DFS_GET_REFERRALS,
                          smb.SMB2_0_IOCTL_IS_FSCTL, asked, maxOutputResponse=4096)
    flags, lifetime = struct.unpack_from("<4xI8xI", referral)
    office.namespace(*MOVE)
    [(_, status)] = Session(office).make_folders(["moving/new"])
    leads_to_links = flags == 1
    expect(status == 0 or lifetime == 0 or leads_to_links, (status, lifetime, flags))
