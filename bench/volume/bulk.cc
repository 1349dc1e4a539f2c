// What `init`, a rebuild and `export` cost the volume, with no network.
#include <ctime>

#include "benchmarks.h"
#include "volume/transfer.h"

namespace understudy::volume {

void measure_bulk(const Path& folder, const Path& tree) {
  const auto time = [](std::string_view what, const auto& work) {
    const Instant start = Clock::now();
    const std::clock_t used = std::clock();
    work();
    fmt::print("{}: {:.1f} s, and {:.1f} of processor time\n", what,
               to_milliseconds(Clock::now() - start) / 1000,
               static_cast<double>(std::clock() - used) / CLOCKS_PER_SEC);
    std::fflush(stdout);
  };
  time("import", [&] { create(folder / "first", {{tree, "/data"}}, 1, {}); });
  time("transfer", [&] { transfer(folder / "first", folder / "second"); });
  remove_tree(folder / "first");
  time("image", [&] {
    clone(CommittedFiles(folder / "second").files(), {"/data"}, folder / "image", 1, {});
  });
  remove_tree(folder / "image");
  time("export", [&] { export_tree(folder / "second", {"/data"}, folder / "tree"); });
  remove_tree(folder / "tree");
}

}  // namespace understudy::volume
