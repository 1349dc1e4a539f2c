#include "replica/process/lenders.h"

#include <mutex>
#include <thread>

#include "link/transport/client.h"

namespace understudy::replica {
namespace {

constexpr Duration kDialTimeout = 2s;
// A search reads the lender's whole volume. A peer that has died shows sooner, on its link.
constexpr Duration kAnswerTimeout = 30min;

struct Call {
  std::stop_source hang_up;
  std::optional<link::Client> client;
  bool failed = false;
};

bool has_block(const volume::Loan& loan) {
  return !loan.block.empty();
}

auto worth_of(const volume::Loan& loan) {
  return std::pair(has_block(loan), loan.holding == volume::Holding::kOther);
}

}  // namespace

PeerLender lender_at(const link::Keys& keys, const config::Node& node, const link::Hello& hello) {
  return [keys, node, hello, call = std::make_shared<Call>()](ByteView request,
                                                              const std::stop_token& stop) {
    if (call->hang_up.stop_requested()) {
      call->client.reset();
      call->hang_up = {};
    } else if (call->failed) {
      throw Error("{} does not lend", node.name);
    }
    call->failed = true;
    const std::stop_callback forward(stop, [&] { call->hang_up.request_stop(); });
    if (!call->client) {
      call->client.emplace(keys, node.address, hello, kDialTimeout, call->hang_up.get_token());
    }
    call->client->send(request);
    Bytes answer = call->client->receive(kAnswerTimeout);
    call->failed = false;
    return answer;
  };
}

PeerLender peer_as_lender(const Membership& membership, Slot peer) {
  return lender_at(membership.keys, membership.node(peer),
                   membership.hello(link::Purpose::kTransfer, peer));
}

std::vector<std::vector<volume::Loan>> ask_at_once(std::span<const PeerLender> lenders,
                                                   const volume::Borrow& request,
                                                   bool (*settles)(const volume::Loan&),
                                                   const std::stop_token& stop) {
  std::vector<std::vector<volume::Loan>> answers(lenders.size());
  std::vector<bool> settled(request.blocks.size());
  std::mutex mutex;
  std::stop_source enough;
  const std::stop_callback forward(stop, [&] { enough.request_stop(); });
  const auto ask = [&](size_t lender) {
    answers[lender] = volume::ask(
        [&](ByteView bytes) { return lenders[lender](bytes, enough.get_token()); }, request);
    const std::lock_guard lock(mutex);
    for (size_t i = 0; i < answers[lender].size(); ++i) {
      if (settles(answers[lender][i])) settled[i] = true;
    }
    if (std::ranges::count(settled, false) == 0) enough.request_stop();
  };
  std::vector<std::jthread> threads;
  for (size_t lender = 0; lender < lenders.size(); ++lender) threads.emplace_back(ask, lender);
  threads.clear();
  return answers;
}

volume::Lender as_one_lender(std::vector<PeerLender> lenders, const std::stop_token& stop) {
  return [lenders = std::move(lenders), stop](ByteView bytes) {
    const auto request = std::get<volume::Borrow>(volume::decode_transfer<volume::Request>(bytes));
    std::vector<volume::Loan> best;
    for (const std::vector<volume::Loan>& loans : ask_at_once(lenders, request, has_block, stop)) {
      if (best.empty()) best = loans;
      for (size_t i = 0; i < loans.size(); ++i) {
        if (worth_of(loans[i]) > worth_of(best[i])) best[i] = loans[i];
      }
    }
    if (best.empty()) throw Error("no peer lends");
    return encode(volume::Answer(volume::Loans{std::move(best)}));
  };
}

volume::Lender peers_as_lender(const Membership& membership, const std::stop_token& stop) {
  std::vector<PeerLender> lenders;
  for (Slot peer = 0; peer < kReplicas; ++peer) {
    if (peer != membership.slot) lenders.push_back(peer_as_lender(membership, peer));
  }
  return as_one_lender(std::move(lenders), stop);
}

}  // namespace understudy::replica
