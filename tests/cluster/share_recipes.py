"""The recipes of docs/file-shares.md, each of which starts its server on a ScratchHost."""

from scratch_host import recipe

PAGE = "file-shares.md"
USER, PASSWORD = "alice", "secret"
DIOD = """
command = ["/usr/sbin/diod", "-f", "-n", "-S", "-U", "root",
           "-l", "0.0.0.0:564", "-e", "/srv/share"]
data = ["/srv/share"]
"""


def make_share(host):
    host.run(f"useradd --no-create-home {USER}; mkdir --mode 777 /srv/share")


def start_samba(host, more_global=""):
    group, configuration, _ = recipe(PAGE, "Samba")
    make_share(host)
    host.write("/etc/samba/smb.conf", f"{configuration}[global]\n{more_global}\n")
    host.run(f"smbpasswd -s -a {USER}", f"{PASSWORD}\n{PASSWORD}\n")
    return host.up(group)


def start_ganesha(host):
    group, configuration = recipe(PAGE, "NFS-Ganesha")
    make_share(host)
    host.run("mkdir -p /var/lib/nfs/ganesha")
    host.write("/etc/ganesha/ganesha.conf", configuration.replace("192.0.2.", "10.1.0."))
    return host.up(group)


def start_diod(host):
    make_share(host)
    return host.up(DIOD)
