// understudy-folders: the agent that `understudy namespace` runs inside a group. It takes orders on
// its input until that ends.
#include <sys/prctl.h>
#include <sys/stat.h>

#include "shares/agent/keeper.h"
#include "shares/agent/steps.h"

namespace understudy::shares {
namespace {

Bytes value_of(Keeper& keeper, const Question& question) {
  return std::visit(
      [&](const auto& each) {
        if constexpr (std::is_void_v<decltype(keeper.answer(each))>) {
          keeper.answer(each);
          return Bytes();
        } else {
          return encode(keeper.answer(each));
        }
      },
      question);
}

void serve() {
  Keeper keeper;
  Reply reply;
  while (const std::optional<Bytes> message = read_message(stdin)) {
    const auto order = decode<Order>(*message);
    const auto* question = std::get_if<Question>(&order);
    try {
      if (reply.failure.empty() && question) reply.value = value_of(keeper, *question);
      if (reply.failure.empty() && !question) take_step(std::get<Step>(order));
    } catch (const std::exception& error) {
      reply.failure = error.what();
    }
    if (!question) continue;
    write_message(stdout, encode(std::exchange(reply, {})));
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace understudy::shares

int main(int argc, char** argv) try {
  using namespace understudy;
  if (argc != 2 || std::string_view(argv[1]) != shares::kOrdersVersion)
    throw Error("it is run by `understudy namespace` of its own release, " UNDERSTUDY_VERSION);
  prctl(PR_SET_NAME, volume::kMoverName);
  umask(0);
  shares::serve();
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "understudy-folders: %s\n", error.what());
  return 1;
}
