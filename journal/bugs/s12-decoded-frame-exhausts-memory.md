# S12: one seed's frame exhausted a client's memory

**Found by** an independent tester (a model).

**How it showed.** A frame of 64 MiB with 33 million events of 2 bytes took gigabytes in both SDKs, before its certificate was checked.

**Cause.** The codecs bounded a list's count by the input's size, and an element's decoded size can be 50 times its encoding.

**Fix.** Both codecs charge each list to one limit before they allocate it: 192 MiB plus four times the input. `decode()` has the limit by default, so it covers every frame and HTTP reply of nodes and clients.
Stored data uses `decode_trusted()`, because a limit must never make a node's own files unreadable. TypeScript charges estimates for objects, fields and views too.

A limit on the events of an update was rejected: it is one special case of many, and a legitimate update can cancel a million orders. A purely proportional limit was rejected because legitimate compact events expand about 20 times.

**Test.** `Codec.RefusesAShortEncodingOfAHugeValue`, `Codec.ChargesEveryContainerToOneMemoryLimit`, `CompactCodec.RefusesAShortEncodingOfAHugeList` and `sdk-memory-limit.test.js`.

**Cost.** A message with more than about 1.2 million events is refused. Lists are now reserved at their exact size.
