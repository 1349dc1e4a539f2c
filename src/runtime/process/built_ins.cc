#include "runtime/process/built_ins.h"

#include "runtime/fs/quotas.h"
#include "runtime/fs/snapshots.h"
#include "runtime/host/host.h"
#include "runtime/kernel/refusal.h"
#include "runtime/process/succession.h"

namespace understudy::runtime {
namespace {

BuiltInAnswer answer_to(std::span<const std::string> words) try {
  if (words.front() == "quota") return {fs::run_quota_command(words.subspan(1))};
  if (words.front() == "snapshot") return {fs::run_snapshot_command(words.subspan(1))};
  if (words.front() == "keep-sessions") return {run_succession_command(words.subspan(1))};
  throw Refusal{"the group's runtime has no `" + words.front() +
                "`: `understudy restart` moves it to the installed one"};
} catch (const Refusal& refusal) {
  return {refusal.why, true};
}

}  // namespace

BuiltInAnswer run_built_in(std::span<const std::string> words) {
  BuiltInAnswer answer = answer_to(words);
  host.digest.add(bytes_of(answer.text));
  return answer;
}

}  // namespace understudy::runtime
