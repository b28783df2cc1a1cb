# Simulate whole nodes, not only state machines

**Problem.** The protocol logic is in pure state machines, but most of the faults that other chains shipped (a certificate
that was not stored, a replayed own vote, an abandoned snapshot restore) were in the code that connects them. A simulator
with its own wiring would test a second, different validator.

**Options.** None of these was measured; the choice was made before any code existed.

1. One composite state machine with a command list, driven by a real node and by the simulator. Recovery, the execution
   pipeline and the ingress would each need two drivers.
2. Templates over storage and network types. No virtual calls, but every service becomes a header, and compile times
   with Asio and Beast were already a known cost.
3. Four small interfaces (`Runtime`, `Network`, `FileSystem`, `RandomSource`) under everything. One virtual call per
   frame or task, never per order.

**Chosen: 3.** The simulator runs `create_validator()` and the SDK unchanged. The price is a rule that nothing may block or
read a clock directly, and a simulator that is slower per seed than one for consensus alone, so both exist.

It also gave a tuning knob for free: services only ever `post()` to each other, so the peer network and the ingress can
share the consensus thread or have their own (`has_network_threads`) with no other change.
