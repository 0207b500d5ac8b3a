# BUG-2101: a grant that named one collection covered all of them

**Finder.** An independent tester (a model) of the release 0.6.0.

**Symptom.** `grant_privilege(role, "Global", "CollectionReadOnly", "catalog")` opened every collection. A copy of a role's listed grants let its user become `admin`.

**Cause.** `OperatePrivilege` replaced the name with `*` for the type `Global`, and `SelectGrant` chose that type by the privilege alone.

**Fix.** The name is kept, and a privilege that needs `*` is refused with another name. A grant on one collection is listed as `Collection`.
On one collection, `*`, `All` and `CollectionReadWrite` are one grant, so each listed grant can be revoked as listed.

**Test.** `TestGlobalGrantKeepsItsCollection`.

**Cost.** A script that passes an arbitrary name with `Global` must pass `*`. A stored grant does not show that it was widened, so operators must review those on `*`.
