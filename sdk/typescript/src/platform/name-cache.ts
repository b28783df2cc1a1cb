// Resolves validators' host names for `net.connect`. Node.js runs two lookups at a time and cannot cancel one, so those
// of a silent name server would block every other name.
import { lookup } from "node:dns/promises";
import type { LookupAddress } from "node:dns";
import type { LookupFunction } from "node:net";

type ResolveName = (name: string) => Promise<LookupAddress[]>;

/** A name has at most one lookup in progress. Its last addresses serve at once, while that lookup renews them. */
export function createCachedLookup(resolveName: ResolveName = (name) => lookup(name, { all: true })): LookupFunction {
  const knownAddresses = new Map<string, LookupAddress[]>();
  const pendingLookups = new Map<string, Promise<LookupAddress[]>>();
  const renewAddresses = async (name: string) => {
    const addresses = await resolveName(name);
    knownAddresses.set(name, addresses);
    return addresses;
  };
  return (name, { all }, callback) => {
    let pending = pendingLookups.get(name);
    if (pending === undefined) {
      pending = renewAddresses(name);
      pendingLookups.set(name, pending);
      const endLookup = () => pendingLookups.delete(name);
      pending.then(endLookup, endLookup);
    }
    Promise.resolve(knownAddresses.get(name) ?? pending).then(
      (addresses) => {
        const [{ address, family }] = addresses as [LookupAddress];
        callback(null, all === true ? addresses : address, family);
      },
      (error: unknown) => callback(error as NodeJS.ErrnoException, []),
    );
  };
}
