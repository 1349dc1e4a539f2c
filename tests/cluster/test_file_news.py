"""A stock program that watches a folder, and one that needs priority-inheriting locks."""

import os
import shutil

import pytest
from evaluator import EVALUATOR, evaluate

APACHE = """
ServerName server
Listen 80
User nobody
Group nogroup
PidFile /tmp/apache.pid
DefaultRuntimeDir /tmp
ErrorLog /dev/stderr
Mutex pthread default
{modules}
DavLockDB /tmp/dav-locks
DocumentRoot /tmp
<Directory /tmp>
Dav On
</Directory>
"""


def test_node_is_told_of_new_files_after_a_crash(start_lab, data):
    (data / "spool").mkdir()
    (data / "watch.js").write_text(
        "require('fs').watch('spool', (_, name) => console.log(name)); console.log('watching')")
    lab = start_lab(EVALUATOR, data=[data])
    with lab.connect(7000, timeout=120) as connection:
        evaluate(connection, f"(news := os.popen('{shutil.which('node')} watch.js'))")
        assert evaluate(connection, "news.readline().strip()") == "watching"
        lab.crash()
        for name in ("first", "second"):
            evaluate(connection, f"os.mkdir('spool/{name}')")
            assert evaluate(connection, "news.readline().strip()") == name


@pytest.mark.skipif(os.getuid() != 0, reason="Apache changes user")
def test_apache_serves_webdav_through_a_crash(start_lab, data):
    modules = "\n".join(f"LoadModule {name}_module /usr/lib/apache2/modules/mod_{name}.so"
                        for name in ("mpm_prefork", "authz_core", "dav", "dav_fs"))
    (data / "httpd.conf").write_text(APACHE.format(modules=modules))
    lab = start_lab(["/usr/sbin/apache2", "-DFOREGROUND", "-f", data / "httpd.conf"])

    def curl(*words, **options):
        return lab.run("curl", "-sf", "http://server/dav-note", *words, timeout=120, **options)

    curl("-T", "-", input="before")
    lab.crash()
    assert curl().stdout == "before"
    curl("-T", "-", input="after")
    assert curl().stdout == "after"
