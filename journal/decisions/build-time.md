# The build's time

## Problem

A clean build with tests took 5,368 s of user time and 4 min 17 s on 32 cores, package installation included. An edit of `protocol/trading.hpp` rebuilds 470 of 715 files.

## Where it goes

The guess was third-party headers. It was mostly wrong. Seconds of processor time for one file, with g++ 12 on a busy 32-core machine:

| File | As before | Precompiled header | And -O1 | And -Og |
|---|---|---|---|---|
| `exchange/order_entry.cpp` | 6.4 | 5.2 | 4.7 | 4.4 |
| `node/leader_service.cpp` | 14.2 | 13.4 | 11.3 | 10.8 |
| `gateway/account_routes.cpp` | 8.7 | 7.5 | 6.7 | 6.6 |
| `execution/governance_test.cpp` | 16.3 | 14.0 | 11.9 | 11.1 |
| `client/recovery_test.cpp` | 22.5 | 21.8 | 17.4 | 16.3 |

A precompiled header saves about 1.2 s a file. `-ftime-report` puts 38% of `leader_service.cpp` in template instantiation, and a third in code generation.
Its own header alone takes 5.5 s: class members such as `std::variant`, maps and `tl::expected` are instantiated in every file that sees them.

`protocol/trading.hpp` itself costs 0.3 s over `util/codec.hpp`. Splitting it was rejected: `genesis.hpp` needs the market parameters and `action.hpp` the
actions, so nearly the same files would depend on each part.

## Chosen

- Two precompiled headers of third-party code, for libraries and for tests. Test files compile at -O1; the libraries under test stay at -O2.
- ccache with a base directory, so that checkouts share objects. A new checkout of a commit that has been built compiles almost nothing.
- `make lint` no longer builds anything first.

A clean build then took 4,190 s of user time, 22% less, and 3 min 2 s. That is one run each, and a few base libraries of the second were already built.

## Not tried

Unity builds would share the instantiations, which are the largest term. Names in anonymous namespaces collide, so it needs renames in most libraries, and each edit
would recompile its whole group.
