"""A server whose first process never makes another system call."""

import signal

from deadly import signal_runtimes
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for

PATIENCE = 120


def test_a_spinning_server_can_be_restarted_after_its_runtimes_were_killed(start_lab, data):
    lab = start_lab(EVALUATOR, data=data, set=['stop_timeout = "1s"'])

    def all_spin(deaths):
        return all(each.get("runtime_deaths") == deaths and each.get("server", {}).get("stuck")
                   for each in lab.group()["replicas"])

    with lab.connect(7000, timeout=PATIENCE) as connection:
        assert evaluate(connection, "open('kept', 'w').write('yes')") == "3"
        connection.sendall(b"sum(iter(lambda: 1, 0))\n")
        wait_for(lambda: all_spin(0), "the spin", PATIENCE)
        signal_runtimes(lab, "abc", signal.SIGKILL)
        wait_for(lambda: all_spin(1), "its replay", PATIENCE)
        wait_for(lambda: "restart --force" in lab.understudy("status", check=False).stdout,
                 "the advice", PATIENCE)
        lab.understudy("restart", "--force", "--timeout", PATIENCE, timeout=2 * PATIENCE)
    with lab.connect(7000, timeout=PATIENCE) as connection:
        assert evaluate(connection, "open('kept').read()") == "yes"
