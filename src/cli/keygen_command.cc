// understudy keygen: makes the cluster's key, and does the two steps of rotating it.
#include <fcntl.h>
#include <grp.h>
#include <sys/stat.h>

#include "base/error.h"
#include "cli/cluster.h"
#include "cli/commands.h"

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

void write_new(const Path& file, const std::string& keys, std::string_view if_it_exists) {
  const Fd fd(open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!fd && errno == EEXIST) throw Error("{} exists{}", file.string(), if_it_exists);
  must(fd.get(), "cannot create {}", file.string());
  open_to_services(fd, file);
  write_at(fd.get(), bytes_of(keys), 0);
  must(fsync(fd.get()), "cannot write {}", file.string());
  sync_directory(absolute(file).parent_path());
}

void create_for_mirror(const Path& file, const Cluster& cluster, const std::string& group) {
  const link::Keys keys = cluster.keys();
  const Groups groups = cluster.groups(group);
  std::string lines;
  for (const config::Group* each : groups) lines += link::format_mirror_keys(keys, each->name);
  write_new(file, lines, ": name a new file");
  fmt::print(
      "Wrote {}, which can read all files of {}. Copy it to the mirror, and keep it secret.\n",
      file.string(), groups.size() == 1 ? groups[0]->name : "every group");
}

void create(const Path& file) {
  const link::Key key = link::Key::generate();
  write_new(file, link::format_keys({key}),
            ", and replacing it would cut this node off: to change the key, start with "
            "`understudy keygen --add`");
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
    bool for_mirror = false;
    std::string config;
    std::string group;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("keygen", "Make or rotate the cluster's key");
  command.add_option("file", options->file, "The key file")->type_name("FILE")->required();
  CLI::Option* adding = command.add_flag("--add", options->add, "Add a new key beside the old one");
  CLI::Option* retiring =
      command.add_flag("--retire", options->retire, "Keep only the newest key")->excludes(adding);
  CLI::Option* mirror =
      command
          .add_flag("--mirror", options->for_mirror, "Write a key that can only read groups' files")
          ->excludes(adding, retiring);
  add_config_option(command, options->config);
  add_group_option(command, options->group, "With --mirror: only this group's");
  command.get_option("--group")->needs(mirror);
  command.callback([options] {
    if (options->for_mirror)
      return create_for_mirror(options->file, Cluster(options->config), options->group);
    (options->add ? add : options->retire ? retire : create)(options->file);
  });
}

}  // namespace understudy::cli
