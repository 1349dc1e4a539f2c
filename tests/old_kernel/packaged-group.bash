# For the scripts that run the package in a guest, with all of a group's nodes on that one machine.
# shellcheck shell=bash
[[ -x /job && -d /.layers ]] || { echo "run this through real-kernel --systemd" >&2 && exit 64; }
trap '(($? == 0)) || { journalctl --no-pager --lines 40; tail /var/lib/understudy/*/logs/output.log; }' EXIT

install_package() {
  uname -r
  dpkg --install "$1"
  mkdir -p /etc/understudy /srv/share /home
  head -c 20M /dev/urandom | tee /srv/share/film >/tmp/film
  cd /etc/understudy || exit
  understudy keygen cluster.key
  chgrp understudy cluster.key
  chmod 640 cluster.key
  cat >understudy.toml <<END
key_file = "cluster.key"
gateway = [{ name = "g", address = "127.0.0.1:7400" }]
[[group]]
name = "share"
virtual_address = "198.18.0.1"
ports = [564]
command = ["/usr/sbin/diod", "-f", "-n", "-S", "-U", "root", "-l", "0.0.0.0:564", "-e", "/srv/share"]
user = "root"
data = ["/srv/share", "/home"]
replicas = [
  { name = "a", address = "127.0.0.1:7401" },
  { name = "b", address = "127.0.0.1:7402" },
  { name = "c", address = "127.0.0.1:7403" },
]
END
  ip address add 192.0.2.1/32 dev lo
  echo 192.0.2.1 client >>/etc/hosts # diod drops a client whose name it cannot ask for.
}
form_group() {
  systemctl start understudy-gateway@g understudy-replica@{a,b,c}
  understudy init --timeout 120
}
wait_until_protected() {
  timeout 120 sh -c 'until understudy status >/dev/null; do sleep 1; done' || understudy status
}
primary() {
  understudy status --json | python3 -c 'import json; print(json.load(open(0))["groups"][0]["primary"])'
}
fails() {
  if "$@" 2>/dev/null; then echo "succeeded: $*" && exit 1; fi
}
