"""The recipes of docs/file-shares.md, each of which starts its server on a ScratchHost."""

from harness.shares import PASSWORD, USER
from scratch_host import recipe

PAGE = "file-shares.md"
DIOD = """
command = ["/usr/sbin/diod", "-f", "-n", "-S", "-U", "root",
           "-l", "0.0.0.0:564", "-e", "/srv/share"]
data = ["/srv/share"]
"""
KRB5_CONF = """
[libdefaults]
default_realm = EXAMPLE.ORG
dns_canonicalize_hostname = false
dns_lookup_kdc = false
qualify_shortname = ""
[realms]
EXAMPLE.ORG = {
  kdc = 10.1.0.2
  disable_pac = true
  database_name = /srv/kdc/principals
  key_stash_file = /srv/kdc/stash
}
"""


def blocks(heading):
    """With the lab's clients in place of the manual's."""
    return [block.replace("192.0.2.", "10.1.0.") for block in recipe(PAGE, heading)]


def start_samba(host, more_configuration="", *more_settings):
    group, configuration, _ = blocks("Samba")
    host.run("mkdir --mode 777 /srv/share")
    host.write("/etc/samba/smb.conf", configuration + more_configuration)
    host.run(f"smbpasswd -s -a {USER}", f"{PASSWORD}\n{PASSWORD}\n")
    return host.up(group, *more_settings)


def start_ganesha(host, edit=str, *more_settings):
    group, configuration = blocks("NFS-Ganesha")
    host.run("mkdir --mode 777 /srv/share; mkdir -p /var/lib/nfs/ganesha")
    host.write("/etc/ganesha/ganesha.conf", edit(configuration))
    return host.up(group, *more_settings)


def start_ganesha_3(host):
    group, first_line, _ = blocks("NFSv3")
    # With this version, every start waits out the whole grace period.
    first_line += "NFSV4 { Lease_Lifetime = 30; Grace_Period = 30; }\n"
    return start_ganesha(host, lambda text: first_line + text.partition("\n")[2], group)


def start_diod(host):
    host.run("mkdir /srv/share")
    return host.up(DIOD)


def with_kdc(host, service, start):
    """The KDC runs on the client machine. The desks find their own keys in /etc/desk.keytab."""
    host.write("/etc/krb5.conf", KRB5_CONF)
    host.run("""mkdir /srv/kdc; rm -f /etc/krb5.keytab /etc/krb5kdc/kdc.conf
        kdb5_util create -s -P master""")
    for principal, keytab in [(f"{service}/server", "krb5"), (USER, "desk"), ("host/desk1", "desk"),
                              ("host/desk2", "desk")]:
        host.run(f"""kadmin.local addprinc -randkey {principal}
            kadmin.local ktadd -k /etc/{keytab}.keytab {principal}""")
    lab = start()
    lab.spawn("krb5kdc", "-n")
    return lab


def start_samba_with_kerberos(host):
    name, configuration = blocks("Kerberos")
    return with_kdc(host, "cifs", lambda: start_samba(host, configuration, name))


def start_ganesha_with_kerberos(host):
    def edit(text):
        return text.replace("SecType = sys", "SecType = krb5p")

    return with_kdc(host, "nfs", lambda: start_ganesha(host, edit, blocks("Kerberos")[0]))
