#include "machine/run.h"

#include <list>

#include "base/report.h"
#include "machine/gossip.h"
#include "machine/minder.h"
#include "replica/process/state_folder.h"
#include "service/service.h"

namespace understudy::machine {
namespace {

// Other threads change the ledger without waking this one.
constexpr Duration kLongestSleep = 1s;

Fd lock(const fleet::MachineFolder& folder) {
  create_durable_folder(folder.own());
  Fd held = replica::StateFolder::try_lock(folder.own());
  if (!held) throw Error("{} is in use by another machine's service", folder.root().string());
  return held;
}

link::Keys keys_of_mirrors(const Ledger::File& file) {
  link::Keys keys;
  for (const config::Group& group : file.config.groups) {
    std::ranges::copy(link::mirror_keys(file.keys, group.name), std::back_inserter(keys));
  }
  return keys;
}

class Service {
 public:
  explicit Service(const Options& options)
      : config_file_(std::filesystem::absolute(options.config)),
        folder_(std::filesystem::weakly_canonical(std::filesystem::absolute(options.state))),
        uses_systemd_(options.uses_systemd),
        ledger_(config_file_, options.name, folder_) {
    if (const std::optional<Endpoint>& address = ledger_.self().metrics) {
      metrics_.emplace(loop_, *address, [this] { return ledger_.observe(); });
    }
  }

  void run() {
    report_info("machine {} listens on {}, with {} replica(s) in {}", ledger_.self().name,
                format_endpoint(ledger_.self().address), ledger_.replica_names().size(),
                folder_.root().string());
    service::notify_started();
    while (!stopping_) {
      follow_ledger();
      loop_.wait(std::min(hub_.deadline(), Clock::now() + kLongestSleep));
      hub_.flush(Clock::now());
      callers_.remove_if([](const link::Link& caller) { return !caller.up(); });
    }
    for (auto& [name, minder] : minders_) minder.request_stop();
    report_info("machine {} stops; its replicas carry on", ledger_.self().name);
  }

 private:
  void follow_ledger() {
    if (const auto file = ledger_.file(); std::exchange(file_, file) != file) {
      hub_.set_keys(file->keys, keys_of_mirrors(*file));
    }
    std::erase_if(minders_, [](const auto& each) { return each.second.has_ended(); });
    for (const std::string& name : ledger_.replica_names()) {
      if (!minders_.contains(name))
        minders_.try_emplace(name, ledger_, folder_, name, runner_for(name));
    }
  }

  std::unique_ptr<Runner> runner_for(const std::string& replica) const {
    if (uses_systemd_) return std::make_unique<Unit>(ledger_.replica(replica).assignment);
    return std::make_unique<Daemon>(program_, config_file_, folder_, replica);
  }

  void admit(const link::Hello& hello, link::Link link) {
    if (hello.purpose != link::Purpose::kAdmin) throw Error("a machine takes no such call");
    const bool is_mirrors = link.is_mirrors();
    fleet::answer_requests(
        callers_.emplace_back(std::move(link)), [=, this](const fleet::Json& request) {
          return is_mirrors ? ledger_.answer_mirror(request) : ledger_.answer(request);
        });
  }

  const Path program_ = std::filesystem::canonical("/proc/self/exe");
  const Path config_file_;
  const fleet::MachineFolder folder_;
  const bool uses_systemd_;
  const Fd lock_ = lock(folder_);
  Ledger ledger_;
  std::shared_ptr<const Ledger::File> file_;
  bool stopping_ = false;
  EventLoop loop_;
  service::ServiceSignals signals_{loop_, [this] { stopping_ = true; },
                                   [this] {
                                     ledger_.reread();
                                     report_info("reread the keys, and tells its replicas");
                                   }};
  link::Hub hub_{loop_, ledger_.file()->keys};
  link::Listener listener_{
      hub_, ledger_.self().address, "", ledger_.self().name,
      [this](const link::Hello& hello, link::Link link) { admit(hello, std::move(link)); }};
  std::list<link::Link> callers_;
  std::optional<service::MetricsServer> metrics_;
  std::map<std::string, Minder> minders_;
  Gossip gossip_{ledger_};
};

}  // namespace

void run(const Options& options) {
  Service(options).run();
}

}  // namespace understudy::machine
