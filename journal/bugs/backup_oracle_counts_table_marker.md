# The backup oracle counted a table marker as that of a part

**Found by** seed 1986 of the simulator, a model-run test: "the backup of database b. has 11 markers for 10 imported parts".

**Cause.** Two fixes met. An update can now replace a table by an exchange, and a recovery then writes a table marker (S104). The oracle compared all names under the table's prefix with its imported parts.

**Fix.** The oracle omits table markers, and still requires exactly one marker for each imported part. The product is unchanged.
