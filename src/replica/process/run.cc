#include "replica/run.h"

#include <sys/prctl.h>

#include <csignal>

#include "base/report.h"
#include "replica/process/process.h"
#include "runtime/channel/cpu_profile.h"

namespace understudy::replica {
namespace {

constexpr timespec kDiskRetry{2, 0};

void check_host(const Membership& membership, const StateFolder& state) {
  for (const std::string& missing : runtime::missing_host_features()) throw Error("{}", missing);
  runtime::installed_program().try_out();
  try {
    config::resolve_server(membership.group());
  } catch (const Error& error) {
    // A group that runs holds its own copy of the program, so this replica can still protect it.
    if (!state.checkpoint()) throw;
    report_warning("this host could not start the server again: {}", error.what());
  }
}

// The Process that failed left these signals blocked.
bool told_to_stop_while_waiting() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return TEMP_FAILURE_RETRY(sigtimedwait(&signals, nullptr, &kDiskRetry)) > 0;
}

}  // namespace

void run(const Path& config_file, const std::string& name, const Path& state_path,
         const std::optional<Path>& log) {
  // What lets this process read the host's files is not for the runtime to inherit.
  must(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0), "cannot drop capabilities");
  Membership membership = Membership::load(config_file, name, state_path);
  const StateFolder state(state_path, membership.group().name, log);
  check_host(membership, state);
  auto process = std::make_unique<Process>(membership, state);
  report_info("replica {} of group {} listens on {}, with its state in {}", name,
              membership.group().name, format_endpoint(membership.node(membership.slot).address),
              state.path().string());
  for (std::string reported;;) {
    std::string failure;
    try {
      if (!process) process = std::make_unique<Process>(membership, state);
      const Process::End end = process->run();
      if (end == Process::End::kStopped) return;
      membership = process->membership();
      process.reset();
      if (end == Process::End::kFallsBack) LocalStorage::fall_back(state);
      continue;
    } catch (const LogFailure& error) {
      failure = error.what();
    } catch (const SystemError& error) {
      failure = error.what();
    } catch (const std::system_error& error) {
      failure = fmt::format("the host refuses a thread or a file: {}", error.what());
    }
    if (std::exchange(reported, failure) != failure) {
      report_error("{}. This replica is out of its group until that is put right, and keeps trying",
                   failure);
    }
    if (process) membership = process->membership();
    process.reset();
    if (told_to_stop_while_waiting()) return;
  }
}

}  // namespace understudy::replica
