"""Every query of the packaged dashboards, against a Prometheus that scrapes a fleet."""

import json
import subprocess

import pytest
from fleets import start_fleet
from harness.lab import wait_for
from harness.servers import diod
from operating import EXAMPLES, under_load

PROMETHEUS = """
global: {{scrape_interval: 1s}}
rule_files: [{0}/alerts.yml, {0}/fleet-alerts.yml]
scrape_configs: [{{job_name: understudy, file_sd_configs: [{{files: [targets.json]}}]}}]
"""
METRICS = ['metrics = "0.0.0.0:9740"']


def queries():
    for file in EXAMPLES.glob("*-dashboard.json"):
        for panel in json.loads(file.read_text())["panels"]:
            yield from panel["targets"]


def ask(lab, query):
    query = query.replace("$group", "group1").replace("$__rate_interval", "5m")
    reply = lab.run("curl", "-s", "--noproxy", "*", "--data-urlencode", f"query={query}",
                    "http://127.0.0.1:9090/api/v1/query", on="router", check=False).stdout
    rows = json.loads(reply)["data"]["result"] if reply.startswith("{") else []
    return [row for row in rows if row["value"][1] != "NaN"]


def values(lab, query):
    return [float(row["value"][1]) for row in ask(lab, query)]


@pytest.mark.slow
def test_every_panel_shows_something_true(start_lab, data, tmp_path):
    for name, size in ("roomy", 10), ("tight", 950), ("full", 1020):
        (data / name).mkdir()
        (data / name / "file").write_bytes(b"x" * size * 4096)
    server = diod(data)
    lab = start_fleet(start_lab, server, machines=3, set_machine=METRICS,
                      set_gateway=['metrics = "0.0.0.0:9741"'])
    for name in "roomy", "tight", "full":
        lab.understudy("quota set", "--folder", data / name, "--size", "4MiB")
    lab.understudy("snapshot take")
    lab.understudy("backed-up")
    lab.spawn(lab.program, "mirror", "--config", lab.config, "--state", tmp_path / "far",
              on="router", stdout=subprocess.DEVNULL)
    (tmp_path / "targets.json").write_text(lab.understudy("targets").stdout)
    (tmp_path / "prometheus.yml").write_text(PROMETHEUS.format(EXAMPLES))
    lab.spawn("prometheus", "--config.file", tmp_path / "prometheus.yml", "--log.level=warn",
              "--storage.tsdb.path", tmp_path / "series", "--web.listen-address=127.0.0.1:9090",
              on="router")

    with under_load(lab, server):
        for query in queries():
            rows = wait_for(lambda: ask(lab, query["expr"]), query["expr"], 90)
            if query["legendFormat"].startswith("{{"):
                assert all(query["legendFormat"].strip("{}") in row["metric"] for row in rows)
        for name, count in ("quotas", 3), ("quotas_nearly_full", 2), ("quotas_full", 1):
            wait_for(lambda: values(lab, f"understudy_{name}") == [count] * 3, name, 90)
    for name in "snapshot", "backup":
        ages = values(lab, f"time() - understudy_last_{name}_timestamp_seconds")
        assert len(ages) == 3 and all(0 < age < 900 for age in ages)
