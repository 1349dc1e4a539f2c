// understudy keygen: makes the cluster's key, and does the two steps of rotating it.
#include <fcntl.h>
#include <grp.h>
#include <sys/stat.h>

#include "base/error.h"
#include "cli/commands.h"
#include "link/transport/keys.h"

namespace understudy::cli {
namespace {

// The package's folder gives new files the group of its services, which must read the key.
void open_to_services(const Fd& key, const Path& file) {
  struct stat status {};
  must(fstat(key.get(), &status), "cannot inspect {}", file.string());
  const group* services = getgrnam(kPackagedGroup);
  if (services == nullptr || status.st_gid != services->gr_gid) return;
  must(fchmod(key.get(), 0640), "cannot change the mode of {}", file.string());
}

void create(const Path& file) {
  const Fd fd(open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!fd && errno == EEXIST) {
    throw Error(
        "{} exists, and replacing it would cut this node off: to change the key, start "
        "with `understudy keygen --add`",
        file.string());
  }
  must(fd.get(), "cannot create {}", file.string());
  open_to_services(fd, file);
  const link::Key key = link::Key::generate();
  write_at(fd.get(), bytes_of(link::format_keys({key})), 0);
  must(fsync(fd.get()), "cannot write {}", file.string());
  sync_directory(absolute(file).parent_path());
  fmt::print("Wrote key {} to {}. Copy it to every node, and keep it secret.\n", key.fingerprint(),
             file.string());
}

// Keeps the owner, mode and access list, which let the nodes read it.
void rewrite(const Path& file, const link::Keys& keys) {
  rewrite_file(canonical(file), bytes_of(link::format_keys(keys)));
}

void add(const Path& file) {
  link::Keys keys = link::load_keys(file);
  if (keys.size() > 1) {
    throw Error("{} already holds a second key: finish that rotation with --retire", file.string());
  }
  keys.push_back(link::Key::generate());
  rewrite(file, keys);
  fmt::print(
      "Added key {}. Copy {} to every node and send each SIGHUP. Once `understudy doctor` "
      "finds that all have both keys, run keygen --retire.\n",
      keys.back().fingerprint(), file.string());
}

void retire(const Path& file) {
  const link::Keys keys = link::load_keys(file);
  if (keys.size() == 1) throw Error("{} holds only one key: run keygen --add first", file.string());
  rewrite(file, {keys.back()});
  fmt::print("Only key {} is left. Copy {} to every node and send each SIGHUP.\n",
             keys.back().fingerprint(), file.string());
}

}  // namespace

void add_keygen_command(CLI::App& app) {
  struct Options {
    std::string file;
    bool add = false;
    bool retire = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("keygen", "Make or rotate the cluster's key");
  command.add_option("file", options->file, "The key file")->type_name("FILE")->required();
  CLI::Option* adding = command.add_flag("--add", options->add, "Add a new key beside the old one");
  command.add_flag("--retire", options->retire, "Keep only the newest key")->excludes(adding);
  command.callback([options] {
    (options->add ? add : options->retire ? retire : create)(options->file);
  });
}

}  // namespace understudy::cli
