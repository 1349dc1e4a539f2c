"""A host file in a scratch folder can be changed through a descriptor, as on Linux."""

import test_files

start, scratch = test_files.start, test_files.scratch


def test_a_descriptor_changes_its_file_by_any_route_and_without_a_name(start, scratch):
    names = ("proc", "reopened", "linked", "removed", "replaced", "gone")
    for name in names:
        (scratch / name).write_text(name)
    server = start()
    held = {name: server(f"os.open('{scratch}/{name}', os.O_RDONLY)") for name in names}
    proc = {name: f"/proc/self/fd/{file}" for name, file in held.items()}

    def mode(what):
        return server(f"os.stat({what!r}).st_mode & 0o777")

    assert server(f"os.chmod('{proc['proc']}', 0o604)") is None
    assert mode(f"{scratch}/proc") == 0o604
    server.write(proc["reopened"], "new")
    assert server.read(scratch / "reopened") == "new"
    assert server(f"os.link('{proc['linked']}', '{scratch}/second', src_dir_fd=0)") is None
    assert server(f"os.path.samefile('{scratch}/linked', '{scratch}/second')") is True

    server(f"os.unlink('{scratch}/removed'), os.rename('{scratch}/second', '{scratch}/replaced')")
    (scratch / "gone").unlink()
    server.lab.understudy("reload")
    for name in ("removed", "replaced", "gone"):
        assert server(f"os.fchmod({held[name]}, 0o604)") is None, name
        assert mode(held[name]) == 0o604
        assert server(f"os.read({held[name]}, 99).decode()") == name
    assert mode(f"{scratch}/replaced") != 0o604
    assert not {"removed", "gone"} & set(server.names(scratch))
    assert server("os.fchmod(os.open('/etc/passwd', os.O_RDONLY), 0o644)") == "EROFS"
