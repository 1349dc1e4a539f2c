"""What `status` says while a group changes its primary."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from evaluator import EVALUATOR


@pytest.mark.timed
def test_a_group_is_not_down_for_an_election(start_lab):
    lab = start_lab(EVALUATOR)
    for source, to in "ab", "bc", "ca":
        lab.shape(source=source, to=to, delay_ms=10)
    with ThreadPoolExecutor() as pool:
        moves = pool.submit(lambda: [lab.understudy("switchover") for _ in range(8)])
        states = set()
        while not moves.done():
            states.add(lab.group()["state"])
        moves.result()
    assert states and "down" not in states
