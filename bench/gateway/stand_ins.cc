// usage: stand-ins CONFIG ANSWERS
// Stands in, until its input ends, for the nodes that the JSON object ANSWERS gives a status for.
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/process.h"
#include "mirror.h"

namespace understudy::bench {
namespace {

void stand_in(const Path& config_file, const Path& answers_file) {
  struct Share {
    std::vector<const config::Group*> groups;
    std::vector<const config::Gateway*> gateways;
  };
  raise_open_file_limit();
  const config::Config config = config::load_config(config_file);
  const auto answers = nlohmann::json::parse(read_file(answers_file)).get<Mirror::Answers>();
  std::array<Share, 4> shares;
  size_t count = 0;
  for (const config::Group& group : config.groups) {
    if (answers.contains(group.replicas[0].name))
      shares[count++ % shares.size()].groups.push_back(&group);
  }
  for (const config::Gateway& gateway : config.gateways) {
    if (answers.contains(gateway.name))
      shares[count++ % shares.size()].gateways.push_back(&gateway);
  }
  std::list<Mirror> mirrors;
  for (const Share& share : shares) {
    mirrors.emplace_back(link::load_keys(config.key_file), share.groups, share.gateways, answers);
  }
  std::cin.get();
}

}  // namespace
}  // namespace understudy::bench

int main(int argc, char** argv) {
  try {
    if (argc != 3) throw understudy::Error("`bench/fleet scale` runs this");
    understudy::bench::stand_in(argv[1], argv[2]);
  } catch (const std::exception& error) {
    fmt::print(stderr, "stand-ins: {}\n", error.what());
    return 1;
  }
}
