// The subcommands. Each file in this folder defines one, or a few that belong together, and
// main.cc lists them. A command reports failure by throwing an Error, which is printed and gives
// exit code 1, or by throwing CLI::RuntimeError(code), which prints nothing.
#pragma once

#include <CLI/CLI.hpp>

#include "base/time.h"

namespace understudy::cli {

inline constexpr const char* kPackagedConfig = "/etc/understudy/understudy.toml";
inline constexpr const char* kPackagedGroup = "understudy";

// Leaves out hidden ones.
std::vector<const CLI::App*> commands_of(const CLI::App& app);

// Checks an option, and names the unit if it is refused.
CLI::Validator number_of(const std::string& unit, double least, double most);

// Adds --config, which defaults to $UNDERSTUDY_CONFIG and then /etc/understudy/understudy.toml.
void add_config_option(CLI::App& command, std::string& file);
void add_group_option(CLI::App& command, std::string& group, const std::string& help);
// Adds --timeout, with the present value as its default.
void add_timeout_option(CLI::App& command, double& seconds, const std::string& help);

// Throws unless the operator types the group's name.
void confirm_loss(const std::string& group);

inline Duration seconds(double count) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(count));
}

inline void exit_with(int code) {
  if (code != 0) throw CLI::RuntimeError(code);
}

void add_keygen_command(CLI::App& app);
void add_doctor_command(CLI::App& app);
void add_check_command(CLI::App& app);
void add_replica_command(CLI::App& app);
void add_gateway_command(CLI::App& app);
void add_machine_command(CLI::App& app);
void add_apply_command(CLI::App& app);
void add_balance_command(CLI::App& app);
void add_init_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_targets_command(CLI::App& app);
void add_history_command(CLI::App& app);
void add_handover_command(CLI::App& app);
void add_roll_command(CLI::App& app);
void add_server_command(CLI::App& app);
void add_quota_command(CLI::App& app);
void add_snapshot_command(CLI::App& app);
void add_exec_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_mount_command(CLI::App& app);
void add_move_command(CLI::App& app);
void add_namespace_command(CLI::App& app);
void add_prefill_command(CLI::App& app);
void add_mirror_command(CLI::App& app);
void add_promote_command(CLI::App& app);
void add_trust_command(CLI::App& app);
void add_upgrade_command(CLI::App& app);
void add_lab_command(CLI::App& app);
void add_reread_command(CLI::App& app);
void add_manual_command(CLI::App& app);

}  // namespace understudy::cli
