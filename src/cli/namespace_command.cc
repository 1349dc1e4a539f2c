// understudy namespace: one tree of folders over many groups of Samba or NFS-Ganesha.
#include "cli/commands.h"
#include "cli/namespace.h"
#include "cli/table.h"

namespace understudy::cli {
namespace {

void list_folders(const NamespaceOptions& options) {
  const shares::Description description = load_description(options);
  const Cluster cluster(options.config);
  Agents agents;
  start_agents(agents, cluster, description);
  for (Agent& agent : agents) agent.survey();
  std::vector<Row> rows;
  for (const Agent& agent : agents) {
    for (const auto& [name, item] : agent.shelf().items) {
      if (item.kind != shares::Item::Kind::kFolder) continue;
      Row& row = rows.emplace_back(Row{name, agent.group(), "open", ""});
      for (const Agent& other : agents) {
        if (other.shelf().arrivals.contains(name)) row.back() = other.group();
      }
      if (item.departure) row = {name, agent.group(), "closed", item.departure->group};
    }
  }
  std::ranges::sort(rows);
  Json all = Json::array();
  for (const Row& row : rows) {
    all.push_back({{"folder", row[0]},
                   {"group", row[1]},
                   {"state", row[2]},
                   {"moving_to", row[3].empty() ? Json() : Json(row[3])}});
  }
  rows.insert(rows.begin(), {"FOLDER", "GROUP", "STATE", "MOVING TO"});
  fmt::print("{}", options.json ? all.dump(2, ' ', false, Json::error_handler_t::replace) + "\n"
                                : format_table(rows));
}

void print_settings(const NamespaceOptions& options) {
  const shares::Description description = load_description(options);
  const shares::Member& member = description.member(options.group);
  fmt::print("{}", settings_of(description, member));
  fmt::print("# In the cluster's file, the group has:\n#   {}\n",
             fmt::join(group_settings_of(description, member), "\n#   "));
  if (description.protocol == shares::Protocol::kSmb) {
    fmt::print(
        "# Samba's identity goes with its host name, so leave that as it is if it has files.\n"
        "# Otherwise give it one of its own, as host_name = \"{}\"\n",
        member.group);
  }
}

}  // namespace

void add_namespace_command(CLI::App& app) {
  const auto options = std::make_shared<NamespaceOptions>();
  CLI::App& parent = *app.add_subcommand("namespace", "Serve one tree of folders from many groups");
  parent.require_subcommand(1);
  const auto add = [&](const char* name, const char* purpose,
                       void (*run)(const NamespaceOptions&)) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, purpose);
    add_config_option(command, options->config);
    command
        .add_option("--file", options->file,
                    "The namespace's file; by default namespace.toml, beside the configuration")
        ->type_name("FILE");
    return *command.callback([options, run] { run(*options); });
  };
  add("apply", "Make the groups, settings, accounts, folders and links", apply_namespace)
      .footer("It never moves or deletes a folder, and is safe to repeat.");
  add("list", "Show which group has each folder", list_folders)
      .add_flag("--json", options->json, "Print JSON");
  CLI::App& move = add("move", "Move a folder to another group, while it is in use", move_folder);
  move.footer(
      "If it is interrupted, run it again. To give a move up, name the folder's present group.");
  move.add_option("folder", options->folder, "Its name, at the top of the share")->required();
  move.add_option("--to", options->group, "The group that gets it")->type_name("GROUP")->required();
  move.add_flag("--accept-data-loss", options->accept_data_loss,
                "Open a closed folder again, though the group that it was bound for is gone");
  add("settings", "Print a group's Samba or Ganesha settings", print_settings)
      .add_option("group", options->group, "The group")
      ->required();
}

}  // namespace understudy::cli
