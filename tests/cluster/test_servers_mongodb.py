"""MongoDB 8 as a replica set of one, whose threads wait for each other in loops without a call."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from ordeal import Load, run_ordeal

CACHE = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "understudy/mongodb"
# For each line it commits a transaction, and prints the totals and the number of its connection.
CLIENT = """
import pymongo, sys, time
def dial():
    return pymongo.MongoClient("server", directConnection=True, retryWrites=False, retryReads=False,
                               serverSelectionTimeoutMS=300000, connectTimeoutMS=300000)
dial().admin.command("replSetInitiate", {"_id": "one", "members": [dict(_id=0, host="localhost")]})
while not dial().is_primary:
    time.sleep(0.2)
client = dial()
shop = client.shop
shop.stock.insert_one({"sold": 0})
shop.create_collection("orders")
for _ in sys.stdin:
    with client.start_session() as session, session.start_transaction():
        shop.orders.insert_one({}, session=session)
        shop.stock.update_one({}, {"$inc": {"sold": 1}}, session=session)
    print(shop.orders.count_documents({}), shop.stock.find_one()["sold"],
          client.admin.command("hello")["connectionId"], flush=True)
"""


@pytest.fixture
def programs():
    """Debian has no MongoDB, so it comes from conda-forge."""
    if not (CACHE / "bin/mongod").exists():
        if not shutil.which("micromamba"):
            pytest.skip("MongoDB is installed with micromamba")
        subprocess.run(["micromamba", "create", "--yes", "--quiet", "--prefix", CACHE, "--channel",
                        "conda-forge", "mongodb=8", "pymongo"], check=True)
    return CACHE / "bin"


@pytest.mark.slow
def test_it_becomes_primary_and_its_transactions_survive(start_lab, data, programs):
    lab = start_lab([programs / "mongod", "--dbpath", data, "--bind_ip_all", "--replSet", "one",
                     "--wiredTigerCacheSizeGB", "0.25", "--quiet"], data=[data], timeout=180)
    client = lab.spawn(programs / "python", "-c", CLIENT, stdin=subprocess.PIPE,
                       stdout=subprocess.PIPE, text=True, bufsize=1)
    connections = []

    def sell():
        client.stdin.write("\n")
        orders, sold, connection = map(int, client.stdout.readline().split())
        connections.append(connection)
        assert orders == sold == len(connections) and connection == connections[0]

    sell()
    lab.wait_ready(180)
    with Load([sell]) as load:
        run_ordeal(lab, load, lambda: None)
    assert not any(each.get("divergences") for each in lab.group()["replicas"])
