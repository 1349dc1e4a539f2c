// `restart --keep-sessions`: the server's command is started again beside the running one, and
// takes over its ports. The old processes are told nothing, and stay until the server ends:
// sessions may end with their parent, and the new server may rely on the old one's helpers.
// journal/keeping-sessions.md has the reasons.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "runtime/kernel/process.h"

namespace understudy::runtime {

// "begin SECONDS" answers with a number. "await NUMBER" answers with what is still awaited, or
// with nothing once the new server has taken over. Both throw a Refusal.
std::string run_succession_command(std::span<const std::string> words);

std::optional<Duration> next_look_at_successor();
void look_at_successor_if_due();
// For every process, as it ends.
void note_end_for_succession(Process& process, int32_t status);

}  // namespace understudy::runtime
