// Measures the volume alone, on the disk that holds --folder.
#include <CLI/CLI.hpp>

#include "base/error.h"
#include "base/report.h"
#include "benchmarks.h"

int main(int argc, char** argv) {
  using namespace understudy;
  CLI::App app("Measures the volume alone.");
  app.require_subcommand(1);
  std::string parent = "/var/tmp";
  app.add_option("--folder", parent, "Where to work")->capture_default_str();

  volume::HotLoad load;
  auto* hot = app.add_subcommand("hot", "The hot group's file traffic, beside a log's writes");
  hot->add_option("--seconds", load.seconds)->check(CLI::PositiveNumber);
  hot->add_option("--files", load.files)->check(CLI::PositiveNumber);
  hot->add_flag("--plain", load.plain, "Use one host file each instead of the volume");
  hot->add_flag("!--no-write-back", load.write_back, "Write back only at checkpoints");
  uint64_t files = 10'000;
  auto* checkpoint = app.add_subcommand("checkpoint", "Checkpoint cost against what changed");
  checkpoint->add_option("--files", files, "Stored, of 4 KiB each")->check(CLI::PositiveNumber);
  uint64_t gibibytes = 1;
  auto* growth = app.add_subcommand("growth", "Pauses and memory against what is stored");
  growth->add_option("--files", files, "Mostly empty")->check(CLI::PositiveNumber);
  growth->add_option("--gib", gibibytes, "Marked as used besides")->check(CLI::Range(0, 15'000));
  uint64_t mebibytes = 2048;
  auto* transfer = app.add_subcommand("transfer", "Transfer time against bytes, with no network");
  transfer->add_option("--largest", mebibytes, "In MiB");
  std::string tree;
  auto* bulk = app.add_subcommand("bulk", "Import, transfer, image and export of a tree");
  bulk->add_option("tree", tree, "A folder of this host")->required();
  CLI11_PARSE(app, argc, argv);

  const Path folder = Path(parent) / fmt::format("volume-bench-{}", ::getpid());
  int status = 0;
  try {
    std::filesystem::create_directories(folder);
    if (*bulk) volume::measure_bulk(folder, tree);
    if (*hot) volume::measure_hot_load(folder, load);
    if (*checkpoint) volume::measure_checkpoints(folder, files);
    if (*growth) volume::measure_growth(folder, files, gibibytes);
    if (*transfer) volume::measure_transfers(folder, mebibytes);
  } catch (const std::exception& error) {
    report_error("{}", error.what());
    status = 1;
  }
  std::filesystem::remove_all(folder);
  return status;
}
