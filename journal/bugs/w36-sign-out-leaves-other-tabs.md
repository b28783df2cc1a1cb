# W36: Sign out left the account open in other tabs

**Found by** an independent tester (a model). *Use it here* in the other tab gave the account, its phrase and a withdrawal, with no password.

**Cause.** Each tab had the phrase in its own session storage, and *Sign out* cleared only its own.

**Fix.** A tab stores the phrase encrypted, under one key for the account in local storage. *Sign out* deletes the key, and open tabs reload on the `storage` or `pageshow` event.
A broadcast alone would miss a tab that is closed and restored, or that shows another site then.

**Test.** "W36" in `tests/web/positions_and_tabs.test.js`, in Chromium.

**Cost.** A tab that was open before the upgrade asks for a sign-in once.
