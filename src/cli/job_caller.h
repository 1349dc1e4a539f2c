// The command line's end of a job (runtime/channel/job_protocol.h): joins this process's standard
// streams and signals to a command that runs inside a group.
#pragma once

#include "base/worker.h"
#include "cli/cluster.h"
#include "link/transport/link.h"
#include "runtime/channel/job_protocol.h"

namespace understudy::cli {

// Unless the command is built in, its threads may be blocked on the streams for ever, so the
// process must exit without destroying it.
class JobCaller {
 public:
  // `patience` is how long to go without a primary.
  JobCaller(std::string config_file, const Cluster& cluster, const config::Group& group,
            runtime::JobStart start, Duration patience);

  // Returns the exit code that a shell would give the command. Throws if there is none.
  int run();
  const std::string& remark() const { return remark_; }

 private:
  struct Output {
    uint64_t received = 0;
    uint64_t written = 0;
    bool closed = false;
    Worker writer;
  };

  void dial(Slot slot);
  void search_if_due(Instant now);
  void go_by(const config::Group& found, const link::Keys& keys);
  void take_signal();
  void hear(Slot slot, const link::Message& message);
  void follow(Slot slot, std::optional<Epoch> epoch);
  void take(const runtime::FromJob& reply);
  void read_input();
  void write_output(size_t stream, ByteView bytes);
  void fail_locally(const std::string& failure);
  void send(runtime::ToJob::Kind kind);
  bool is_done() const;
  void check_patience(Instant now);

  const std::string config_file_;
  const fleet::Founding founding_;
  config::Group group_;
  runtime::JobStart start_;
  Duration patience_;
  EventLoop loop_;
  Fd signals_;
  link::Hub hub_;
  std::array<link::Dialer, kReplicas> links_;
  std::optional<Slot> primary_;
  Epoch epoch_ = 0;
  Instant served_at_ = Clock::now();
  Instant searched_at_ = Clock::now();
  bool is_searching_ = false;
  Worker searcher_;

  runtime::JobId job_ = runtime::kServer;
  bool opened_ = false;
  bool hurries_ = false;  // The group waits to move to another runtime.
  bool is_gone_ = false;
  Instant send_at_ = kNever;

  Bytes input_;  // From `input_taken_` on.
  uint64_t input_taken_ = 0;
  uint64_t input_sent_ = 0;
  bool input_ends_ = false;
  bool reading_ = false;
  Worker reader_;
  runtime::ForOutputs<Output> outputs_;

  int signal_ = 0;
  Instant give_up_at_ = kNever;
  std::optional<int32_t> status_;
  std::string remark_;
  std::string failure_;
};

// Returns the runtime's answer, or throws its refusal. See runtime/process/built_ins.h.
std::string run_built_in(const Cluster& cluster, const config::Group& group,
                         std::vector<std::string> words);

}  // namespace understudy::cli
