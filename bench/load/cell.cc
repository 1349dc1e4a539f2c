#include "load/cell.h"

namespace understudy::load {
namespace {

// Verifying all at once would be a burst that no workload asked for.
constexpr size_t kVerifyWindow = 16;

}  // namespace

size_t Cell::count(Role role) const {
  return std::count_if(plan_.clients.begin(), plan_.clients.end(),
                       [&](const ClientPlan& client) { return client.role == role; });
}

void Cell::connect() {
  for (size_t i = 0; i < plan_.clients.size(); ++i) clients_.push_back(make_client(i));
  connect_next();
}

void Cell::connect_next() {
  if (next_to_connect_ < clients_.size()) clients_[next_to_connect_++]->connect();
}

// Only a reply shows that a connection has left the server's backlog.
void Cell::on_accepted() {
  if (prepared_) connect_next();
}

void Cell::on_opened() {
  ++tally_.connected;
  if (std::exchange(prepared_, true)) return;
  if (workload_.arrival_time == 0ns) {
    for (size_t i = 0; i < plan_.connect_window; ++i) connect_next();
    return;
  }
  const Duration gap = workload_.arrival_time / std::ssize(clients_);
  for (Instant due = Clock::now(); next_to_connect_ < clients_.size(); due += gap) {
    shift_.wake_at(due, *clients_[next_to_connect_++]);
  }
}

void Cell::begin_traffic() {
  running_ = true;
  for (const auto& client : clients_) client->begin_traffic();
}

void Cell::begin_verifying() {
  for (size_t i = 0; i < std::max(kVerifyWindow, plan_.connect_window); ++i) verify_next();
}

void Cell::on_verified() {
  ++tally_.verified;
  verify_next();
}

void Cell::verify_next() {
  while (next_to_verify_ < clients_.size()) {
    Client& client = *clients_[next_to_verify_++];
    if (!client.lost() && !client.busy()) return client.begin_verifying();
  }
}

}  // namespace understudy::load
