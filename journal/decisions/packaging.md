# Packaging

## A tarball that needs no other package

The program links 20 or so shared libraries, RocksDB and its compression libraries among them.

| Option | Verdict |
|---|---|
| Link statically | Not built. It needs a second configuration of the whole program, and a static glibc loses name services, which peers' host names need |
| Bundle glibc too, and start through its loader | Not built. `devnet` starts nodes through `/proc/self/exe`, which would then be the loader |
| Bundle every library but glibc, and set a relative search path (**chosen**) | The same binary as the tests use. It needs glibc 2.36 |

The path is `RPATH`, because `RUNPATH` does not apply to a library's own dependencies, such as RocksDB's gflags. On a
build host that mistake would stay hidden, since the host has every library. So the test asserts on where `ldd` resolves
each one, and not only that the program runs.

Dropping debug sections takes the 87 MB program to a 3.8 MB `.deb` and a 14.6 MB tarball. The symbol table stays.

## The .deb starts nothing

A validator needs keys and a genesis before it can run, and validators must upgrade one at a time. So the package neither
enables nor restarts the unit, and its example configuration is in `/usr/share`, where no upgrade can touch a live file.

## The C++ SDK

`install(EXPORT)` fails at configure time if an exported library links one that is not exported. A fixed list would have
broken every build whenever an SDK library gained a dependency, so `cmake/install.cmake` follows the link graph. The
installed configuration includes the same dependency file as the build, so the two cannot differ.

## Node.js on Debian 12

Debian 12 has Node.js 18, and noble 2 needs 20.19. NodeSource's repository would change the host's apt sources and replace
its Node.js. Instead, Debian's npm fetches a pinned Node.js 22 from the npm registry into `build/node`, and only if the host
has nothing new enough. The cost is that Debian's npm brings several hundred packages. `make build` and
`make demo` need no Node.js.

## Release 0.6.0 outside the checkout

The tarball ran `tuvalo demo`. It and the unpacked `.deb` each started `devnet up --page`, served the page, filled an order, and had a deposit credited and a withdrawal paid through the bridge. In an empty npm project, the packed
SDK ran the example maker with the native addon, and got a fill. The `.deb` was not installed with apt, and no browser opened the page. The run needed [O23](../bugs/o23-package-lacks-the-contract.md)'s fix.
