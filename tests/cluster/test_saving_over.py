"""A file whose old content is freed in the background can be saved over on a full volume."""

from evaluator import EVALUATOR, evaluate

SIZE = 512 << 10


def test_the_inode_that_takes_the_old_content_costs_the_file_no_room(start_lab, data):
    lab = start_lab(EVALUATOR, data=data, set=['volume_limit = "16MiB"'])
    with lab.connect(7000, timeout=600) as session:
        evaluate(session, "open('filler', 'w').close()")
        evaluate(session, f"os.system('fallocate -l {SIZE} document')")
        # This leaves the next inode a block of the table to itself.
        evaluate(session, "[(os.mknod('brief'), os.remove('brief')) for _ in range(64)]")
        assert "No space" in evaluate(session, "fill('filler')")
        assert int(evaluate(session, "fill('document')[1]")) >= SIZE
