# On SeaweedFS, pages of namespaces failed, were unsorted or omitted a name

**Found by** the model-run `assumptions` test of 2027-01-08, on commit 6958471.

**How it showed.** A `start_after` outside the prefix gave 503. A name of exactly 100 bytes followed the names that start
with it, and a page after it omitted them.

**Cause.** SeaweedFS ignores the prefix if `start-after` lacks it, and lists the directory `X/` before the key `X.ns`. The
listing relied on the order of S3.

**Fix.** The listing sends `start-after` only if it has the prefix, and filters and sorts the names itself. After a name that
fills its path component, it starts before that component. If it stops inside a directory, it also looks for the name of that
directory. Sorting each page alone would still omit names at the ends of pages.

**Cost.** A page that ends in a name above 100 bytes needs up to four more LISTs.

**Test.** `NamespaceListingTest.PagesAreInByteOrderOnAStoreThatListsDirectoriesFirst`.
