# W44: a reload after an upgrade ran the old script

**Found by** an independent tester (a model). The host had nginx's defaults.

**Cause.** Without `Cache-Control` a browser keeps `main.js` for a tenth of its age, and a reload revalidates only the document.

**Fix.** The build adds each file's hash to its URL as a query. With hashed file names, a cached document would ask for a file that is gone.

**Test.** `tests/web/page_cache.test.js`, in Chromium.

**Cost.** None.

**Remainder.** A link or bookmark can still get the old document from the cache, unless the host sends `Cache-Control: no-cache` for it.
