// The TCP sockets that links run over.
#pragma once

#include "base/endpoint.h"
#include "base/fd.h"
#include "base/time.h"
#include "link/transport/delivery.h"
#include "link/transport/flight.h"

namespace understudy::link {

// Non-blocking, and tuned for low delay. A listener passes the settings on to its connections.
// Empty, with errno set, on failure.
Fd make_socket();

// Also empty, with errno set, on failure.
Fd start_connecting(Endpoint address);
bool is_connecting(int socket);
// Why connecting failed, as an errno value, or zero.
int error_of(int socket);

// In words, from what recv() has just returned and errno.
std::string why_reading_failed(ssize_t count);

// Closing it will reset the connection, and discard what has not arrived.
void abort_on_close(int socket);

Duration round_trip_of(int socket);

// After a loss, the kernel widens the window by one segment a round trip instead of doubling it.
bool has_left_slow_start(int socket);

// `poll`: how long its owner takes to look again. Room is what can leave until then.
Flight flight_of(int socket, Duration poll);
// `has_more`: its owner keeps back what cannot leave at once.
Delivery delivery_of(int socket, bool has_more);

}  // namespace understudy::link
