#include "machine/gossip.h"

#include "machine/minder.h"

namespace understudy::machine {
namespace {

constexpr Duration kInterval = 1s;
constexpr Duration kFileTimeout = 5s;

}  // namespace

Gossip::Gossip(Ledger& ledger)
    : ledger_(ledger), thread_([this](const std::stop_token& stop) {
        do {
          try {
            turn();
          } catch (const std::exception&) {
            continue;  // The ledger has reported a file that it cannot take.
          }
        } while (rest(stop, kInterval));
      }) {}

void Gossip::turn() {
  const std::shared_ptr<const Ledger::File> file = ledger_.file();
  const config::Config& config = file->config;
  const config::Machine* listed = config.machine_at(ledger_.self().address.address);
  const config::Machine& self = listed != nullptr ? *listed : ledger_.self();
  Machines far;
  for (const config::Machine& machine : config.machines) {
    if (!machine.fails_with(self)) far.push_back(&machine);
  }
  std::vector<config::Machine> machines;
  if (!far.empty()) machines.push_back(*far[random_() % far.size()]);
  if (last_heard_) machines.push_back(*std::exchange(last_heard_, std::nullopt));

  const fleet::Json news{{"op", "news"}, {"from", self.name}};
  std::vector<fleet::Question> questions;
  questions.reserve(machines.size() + 1);
  for (const config::Machine& machine : machines) questions.push_back({&machine, "", news});
  questions.push_back({&config.gateways[random_() % config.gateways.size()], "", news});
  const std::vector<fleet::Answer> answers = fleet::ask_all(file->keys, questions);
  for (size_t i = 0; i < answers.size(); ++i) {
    if (!answers[i]) continue;
    const fleet::Edition theirs = answers[i].reply.at("edition");
    if (theirs.is_foreign_to(file->edition)) continue;
    const bool is_machine = i < machines.size();
    if (is_machine) ledger_.note_contact_with(last_heard_.emplace(machines[i]));
    exchange_files(*file, *questions[i].node, theirs, is_machine);
  }
}

void Gossip::exchange_files(const Ledger::File& file, const config::Node& node,
                            const fleet::Edition& theirs, bool is_machine) {
  if (file.edition.supersedes(theirs)) {
    fleet::ask(file.keys, {&node, "", {{"op", "spread"}, {"applied", file.applied}}}, kFileTimeout);
  } else if (is_machine && theirs.supersedes(ledger_.file()->edition)) {
    const fleet::Answer answer = fleet::ask(file.keys, {&node, "", {{"op", "file"}}}, kFileTimeout);
    if (answer) ledger_.adopt(answer.reply);
  }
}

}  // namespace understudy::machine
