// Which servers `restart --keep-sessions` admits, and when the new one gets the ports.
#include <gmock/gmock.h>

#include "tests/process/clients.h"
#include "tests/process/commands.h"

namespace understudy::runtime {
namespace {

using testing::HasSubstr;

// A test's script goes on from here.
constexpr const char* kPrelude = R"(
import mmap, os, signal, socket, sys, time
is_new = os.path.exists('/tmp/started')
open('/tmp/started', 'w').close()
listener = socket.create_server(('', 7000))
here, there = socket.socketpair()
def in_child(work):
    if os.fork() == 0: work(), os._exit(0)
def talk(client):
    while client.recv(100): pass
def serve(session=talk, clients=sys.maxsize):
    for _ in range(clients):
        with listener.accept()[0] as client: in_child(lambda: session(client))
def hand_on(client): socket.send_fds(here, [b'.'], [client.fileno()])
def work():
    kept = []
    while True:
        kept.append(socket.socket(fileno=socket.recv_fds(there, 1, 1)[1][0]))
        kept[-1].recv(100)
)";

class KeepingSessions : public testing::Test {
 protected:
  void start(const std::string& script, uint16_t clients = 1, const char* wrapper = "exec \"$@\"") {
    rig_.settle({with_address(
        start_of({"/bin/sh", "-c", wrapper, "sh", "/usr/bin/python3", "-c", kPrelude + script}))});
    while (clients_ < clients) Client(rig_, ++clients_).send("hello");
  }

  std::string ask(const std::string& verb, const std::string& word) {
    return run_job(rig_, {.command = {"keep-sessions", verb, word}, .is_built_in = true});
  }

  // The refusal, or the reason for which it was undone, or nothing.
  std::string keep_sessions(bool with_early_client = false) {
    std::string attempt = ask("begin", "1000");
    if (attempt.size() > 2) return attempt;
    while (ask("await", attempt).ends_with("does not listen yet")) continue;
    if (with_early_client) Client(rig_, ++clients_);
    rig_.settle();
    return ask("await", attempt);
  }

  Rig rig_;
  uint16_t clients_ = 0;
};

TEST_F(KeepingSessions, IsForAServerThatForksForEachClient) {
  start("serve()", 2);
  EXPECT_EQ(keep_sessions(true), "");
  EXPECT_EQ(keep_sessions(), "");
}

TEST_F(KeepingSessions, IsForOneWhoseSessionsHandEachOtherChannels) {
  start(R"(
serve(lambda client: (client.recv(1), work()), 1)
serve(lambda client: (client.recv(1), hand_on(client))))",
        2);
  EXPECT_EQ(keep_sessions(), "");
}

TEST_F(KeepingSessions, IsNotForAWorkerThatWasThereBeforeItsClient) {
  start("in_child(work)\nwhile True: hand_on(client := listener.accept()[0])");
  EXPECT_THAT(keep_sessions(), HasSubstr("no process for each session"));
}

TEST_F(KeepingSessions, IsNotForAWorkerThatTheFirstClientStarted) {
  start("serve(lambda _: work(), 1)\nwhile True: hand_on(client := listener.accept()[0])", 2);
  EXPECT_THAT(keep_sessions(), HasSubstr("no process for each session"));
}

TEST_F(KeepingSessions, IsNotForSessionsThatPassTheirClientsToOneWorker) {
  start("in_child(work)\nserve(lambda client: (client.recv(1), hand_on(client)))");
  EXPECT_THAT(keep_sessions(), HasSubstr("no process for each session"));
}

TEST_F(KeepingSessions, IsNotForARelayToALoopbackPort) {
  start("in_child(lambda: socket.create_server(('127.0.0.1', 6379)).accept())\nserve()");
  EXPECT_THAT(keep_sessions(), HasSubstr("listens for local connections"));
}

TEST_F(KeepingSessions, IsNotForARelayToAUnixSocket) {
  start(
      "in_child(lambda: socket.create_server('/tmp/s', family=socket.AF_UNIX).accept())\nserve()");
  EXPECT_THAT(keep_sessions(), HasSubstr("listens for local connections"));
}

TEST_F(KeepingSessions, IsNotForSessionsThatHearFromAHelperThroughAPipe) {
  start(R"(
answers, answer = os.pipe()
in_child(lambda: (there.recv(1), os.write(answer, b'!'), signal.pause()))
serve(lambda client: (here.send(client.recv(1)), os.read(answers, 1), talk(client))))");
  EXPECT_THAT(keep_sessions(), HasSubstr("get answers from a process that they share"));
}

TEST_F(KeepingSessions, IsNotForSessionsThatShareMemory) {
  start("store = mmap.mmap(-1, 4096)\nserve()");
  EXPECT_THAT(keep_sessions(), HasSubstr("shares memory"));
}

TEST_F(KeepingSessions, IsNotForSessionsThatShareANamelessFile) {
  start("store = os.memfd_create('store')\nserve()");
  EXPECT_THAT(keep_sessions(), HasSubstr("nameless file"));
}

TEST_F(KeepingSessions, LetsASessionHaveMemoryAndSocketsOfItsOwn) {
  start(R"(
def session(client):
    listener.close()
    own = mmap.mmap(-1, 4096), socket.create_server(('127.0.0.1', 6010))
    in_child(lambda: (client.close(), signal.pause()))
    talk(client)
serve(session))");
  EXPECT_EQ(keep_sessions(), "");
}

TEST_F(KeepingSessions, IsUndoneIfOnlyASessionIsLeftOfTheNewServer) {
  start("serve(clients=1 if is_new else 9)");
  EXPECT_THAT(keep_sessions(true), HasSubstr("the new one ended"));
}

TEST_F(KeepingSessions, IsUndoneIfOnlyAHelperIsLeft) {
  start("in_child(signal.pause)\nif is_new: sys.exit(1)\nserve()");
  EXPECT_THAT(keep_sessions(), HasSubstr("the new one ended"));
}

TEST_F(KeepingSessions, IsUndoneIfItsScriptOutlivesTheNewServer) {
  start("in_child(signal.pause)\nif is_new: sys.exit(1)\nserve()", 1, "\"$@\"; sleep 1000");
  EXPECT_THAT(keep_sessions(), HasSubstr("the new one ended"));
}

TEST_F(KeepingSessions, TakesTheOrphanThatListensForTheNewServer) {
  start("if is_new and os.fork(): os._exit(0)\nserve()", 1, "(sleep 1000; false) & exec \"$@\"");
  ASSERT_EQ(keep_sessions(), "");
  rig_.let_pass(2000s);
  EXPECT_FALSE(rig_.settle().stopping);
  EXPECT_TRUE(rig_.run().server_alive);
}

}  // namespace
}  // namespace understudy::runtime
