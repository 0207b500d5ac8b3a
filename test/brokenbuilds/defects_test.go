package brokenbuilds

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/history"
)

const moduleRoot = "../.."

// defect is a textual change to one source file of the servers.
type defect struct {
	name, path string
	// original must occur exactly once in the file.
	original, replacement string
	expectedRules         []history.Rule
	// expectedMessage, if set, is a regular expression that selects among the several checks of a rule.
	expectedMessage string
	// faults and faultRoles shorten the search. Without faults, the nodes are only restarted out of order.
	faults, faultRoles []string
	// needsFeatures selects verify.Config.Features.
	needsFeatures bool
	// nextChange removes, in another file, a second check that would mask the defect.
	nextChange *defect
}

var lostWriteRules = []history.Rule{history.RuleMissingRow, history.RuleStaleRow}

var defects = []defect{
	{
		name: "acknowledge-before-put", path: "internal/storage/wal/commit.go",
		original: "	err := t.bucket.createChunk(t.ctx, sequence, object)\n",
		replacement: `	t.mutex.Lock()
	t.finishAppendsLocked(appends, seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED, sequence, nil)
	t.mutex.Unlock()
	appends = nil
	err := t.bucket.createChunk(t.ctx, sequence, object)
`,
		expectedRules: lostWriteRules,
	},
	{
		name: "partial-upsert-keeps-outdated-rows", path: "internal/role/proxy/writepath/operation.go",
		original:      "if o.template.PrecedesRead() || !o.canRenewToken(tokenCount) {",
		replacement:   "if o.template.PrecedesRead() && o.request.MergeRows == nil || !o.canRenewToken(tokenCount) {",
		expectedRules: []history.Rule{history.RuleCallOrder, history.RuleStaleRow},
	},
	{
		name: "flush-drops-tombstones", path: "internal/role/worker/flush.go",
		original:      "if !a.isInShard(key) {",
		replacement:   "if !a.isInShard(key) || mutation.Operation == record.Delete && position.Sequence()%50 == 0 {",
		expectedRules: []history.Rule{history.RuleStaleRow},
	},
	{
		name: "split-exposes-both-copies", path: "internal/query/shard/segment.go",
		original:      "if !schema.ContainsHash(hashRange, schema.HashKey(keys.Bytes(row))) {",
		replacement:   "if !schema.ContainsHash(hashRange, schema.HashKey(keys.Bytes(row))) && row%16 != 0 {",
		expectedRules: []history.Rule{history.RuleDuplicateRow, history.RuleWrongCount},
	},
	{
		name: "compaction-exposes-neither-copy", path: "internal/control/compaction/commit.go",
		original: "	addOutputs(manifest, result, runID)\n	return nil\n}\n\n// commitTombstoneMerge",
		replacement: `	if manifest.GetHeader().GetRevision()%8 != 0 {
		addOutputs(manifest, result, runID)
	}
	return nil
}

// commitTombstoneMerge`,
		expectedRules: []history.Rule{history.RuleMissingRow},
	},
	{
		name: "collector-ignores-snapshot-pins", path: "internal/control/gc/gc.go",
		original:      "if reference.Use != catalog.UseNone {",
		replacement:   "if reference.Use == catalog.UseQuery {",
		expectedRules: []history.Rule{history.RuleSnapshot},
	},
	{
		name:            "collector-keeps-retired-files",
		path:            "internal/control/gc/gc.go",
		original:        "	p.plan.DeletedKeys = slices.Sorted(maps.Keys(deleted))",
		replacement:     "	p.plan.DeletedKeys = slices.DeleteFunc(slices.Sorted(maps.Keys(deleted)), func(key string) bool { return key[len(key)-1] == 'n' })",
		expectedRules:   []history.Rule{history.RuleBucket},
		expectedMessage: "objects are unreferenced",
	},
	{
		name: "snapshot-skips-flush", path: "internal/control/snapshot/snapshot.go",
		original:      "if err := s.cluster.WaitForFlush(ctx, collectionID); err != nil {",
		replacement:   "if err := ctx.Err(); err != nil {",
		expectedRules: lostWriteRules,
	},
	{
		name: "trim-passes-flush-sequence", path: "internal/control/compaction/flush.go",
		original:      "endSequence = min(endSequence, shard.Manifest.GetContents().GetFlushSequence())",
		replacement:   "endSequence = min(endSequence, shard.Manifest.GetContents().GetFlushSequence()+1<<20)",
		expectedRules: []history.Rule{history.RuleTrimPoint},
		faults:        []string{"flush-stall"},
	},
	{
		name: "old-binary-skips-gate", path: "internal/cluster/gate/gate.go",
		original:        "minGeneration > generation {",
		replacement:     "minGeneration > generation+1 {",
		expectedRules:   []history.Rule{history.RuleRollback},
		expectedMessage: "does not name the commit",
	},
	{
		name: "old-binary-skips-gate-and-lower-bound", path: "internal/cluster/gate/gate.go",
		original:        "minGeneration > generation {",
		replacement:     "minGeneration > generation+1 {",
		expectedRules:   []history.Rule{history.RuleRollback},
		expectedMessage: "the old node .* after the commit",
		nextChange: &defect{
			path:     "internal/cluster/gate/bound.go",
			original: "node *seguepb.NodeRegistration) error {",
			replacement: `node *seguepb.NodeRegistration) error {
	if node.GetGeneration() < GetWriteGeneration(cluster.GetGate()) {
		return nil
	}`,
		},
	},
	{
		name: "new-binary-skips-finalize", path: "internal/cluster/gate/keeper.go",
		original: "func(*seguepb.Gate) bool { return false })",
		replacement: `func(gate *seguepb.Gate) bool {
		return Propose(gate, k.generation) && Arm(gate, gate.GetProposalNumber())
	})`,
		expectedRules:   []history.Rule{history.RuleRollback},
		expectedMessage: "before any finalize request",
	},
	{
		name: "strong-read-skips-read-index", path: "internal/role/query/admission.go",
		original:      "if err := c.waitForReadIndexes(r); err != nil {",
		replacement:   "if err := c.ctx.Err(); err != nil {",
		expectedRules: lostWriteRules,
		faults:        []string{"isolation"}, faultRoles: []string{"query"},
	},
	{
		name: "strong-read-ignores-read-index-of-proxy", path: "internal/role/query/admission.go",
		original:      "held.shard.GetEndSequence() < end",
		replacement:   "held.shard.GetEndSequence() == 0",
		expectedRules: lostWriteRules,
		faults:        []string{"isolation"}, faultRoles: []string{"query"},
	},
	{
		name: "merged-index-ignores-deletes", path: "internal/query/executor/source.go",
		original:      "return part != nil && !part.IsDeleted(partRow)",
		replacement:   "return part != nil && (s.merged != nil || !part.IsDeleted(partRow))",
		expectedRules: []history.Rule{history.RuleStaleRow, history.RuleDuplicateRow},
	},
	{
		name:          "replica-ignores-staleness",
		path:          "internal/storage/wal/readindex.go",
		original:      "	samples := *c.getLog(log).readIndexSamples.Load()\n",
		replacement:   "	samples := *c.getLog(log).readIndexSamples.Load()\n	if len(samples) > 0 {\n		return true\n	}\n",
		expectedRules: lostWriteRules,
		faults:        []string{"isolation"},
		faultRoles:    []string{"query"},
	},
	{
		name: "unknown-outcome-reported-as-refusal", path: "internal/role/proxy/writepath/writer.go",
		original: `	err := operation.runWrite(ctx)
	if errors.Is(err, wal.ErrConflict) {
		precondition.RecordStallConflict(ctx)
	}
	err = operation.classifyError(err)
`,
		replacement: `	limited, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	err := operation.runWrite(limited)
	_ = precondition.RecordStallConflict
	if err != nil {
		err = milvusapi.NewError(milvusapi.ErrUnavailable, "no row was written: %v", err)
	}
`,
		expectedRules: []history.Rule{history.RuleRefusedWrite},
		faults:        []string{"store"},
	},
	{
		name: "owner-applies-retry-twice", path: "internal/storage/wal/requests.go",
		original:      "	return logged, exists && (matchesPrefix || logged.id == id)\n",
		replacement:   "	return logged, exists && matchesPrefix\n",
		expectedRules: []history.Rule{history.RuleStaleRow, history.RuleWriteOrder, history.RuleMissingRow},
		faults:        []string{"isolation"}, faultRoles: []string{"proxy"},
	},
	{
		name: "delete-by-filter-has-no-condition", path: "internal/storage/wal/admission.go",
		original: "	admitted, response := t.enqueueRequest(message, candidate, conflict)\n",
		replacement: `	if request.DependsOnRead && len(request.Append.Records) > 0 {
		conflict = nil
	}
	admitted, response := t.enqueueRequest(message, candidate, conflict)
`,
		expectedRules: []history.Rule{history.RuleCallOrder},
	},
	{
		name: "delete-by-filter-ignores-its-token", path: "internal/storage/wal/admission.go",
		original:      "isTokenValid := request.Token.Term == t.nonce",
		replacement:   "isTokenValid := request.DependsOnRead || request.Token.Term == t.nonce",
		expectedRules: []history.Rule{history.RuleCallOrder},
	},
	{
		name: "write-skips-ping", path: "internal/role/proxy/writepath/operation.go",
		original:      "if err := o.confirmCaller(ctx); err != nil {",
		replacement:   "if err := ctx.Err(); err != nil {",
		expectedRules: []history.Rule{history.RuleCallOrder},
	},
	{
		name: "catalog-call-skips-ping", path: "internal/role/proxy/edittoken.go",
		original:        "return unary.ConfirmCaller(ctx)",
		replacement:     "_ = unary.ConfirmCaller\n	return ctx.Err()",
		expectedRules:   []history.Rule{history.RuleMissingRow},
		expectedMessage: "^late_.*_drop_",
	},
	{
		name: "chunk-reorders-overlapping-ranges", path: "internal/format/chunk/chunk.go",
		original:      "other.Start < key.End && key.Start < other.End",
		replacement:   "other == key",
		expectedRules: []history.Rule{history.RuleCallOrder},
	},
	{
		name: "owner-forgets-trimmed-requests", path: "internal/storage/wal/recovery.go",
		original:        "t.retryRecoveryStep(loader.loadArchives)",
		expectedRules:   []history.Rule{history.RuleStaleRow},
		expectedMessage: "keyed resend",
	},
	{
		name: "outdated-schema-is-accepted", path: "internal/storage/wal/admission.go",
		original:    "case !t.server.directory.acceptsSchemaEpoch(request):",
		replacement: "case false:",
		nextChange: &defect{
			path:        "internal/role/query/schema.go",
			original:    "epoch > requestedEpoch && !request.GetStrong() {",
			replacement: "epoch > requestedEpoch {",
		},
		expectedRules:   []history.Rule{history.RuleRowContent},
		expectedMessage: "modeled_",
		needsFeatures:   true,
		faults:          []string{"leader-partition"},
		faultRoles:      []string{"proxy"},
	},
	{
		name: "partial-upsert-resets-added-fields", path: "internal/protocol/milvusapi/partial_upsert.go",
		original:        "case isStored:",
		replacement:     "case isStored && !schema.IsAdded(field):",
		expectedRules:   []history.Rule{history.RuleRowContent},
		expectedMessage: "modeled_",
		needsFeatures:   true,
	},
	{
		name: "padding-omits-default", path: "internal/model/schema/padding.go",
		original:        "if field.DefaultValue == nil {",
		replacement:     "if !IsHidden(field) {",
		expectedRules:   []history.Rule{history.RuleRowContent},
		expectedMessage: "modeled_",
		needsFeatures:   true,
	},
}

// applyDefect returns the source of each file that the defect changes, by absolute path.
func applyDefect(t *testing.T, d defect) map[string][]byte {
	changedSources := map[string][]byte{}
	for change := &d; change != nil; change = change.nextChange {
		path, err := filepath.Abs(filepath.Join(moduleRoot, change.path))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		matchCount := strings.Count(string(source), change.original)
		require.Equal(t, 1, matchCount, "occurrences of %q in %s", change.original, change.path)
		changedSources[path] = []byte(strings.Replace(string(source), change.original, change.replacement, 1))
	}
	return changedSources
}

// This test needs no build tag, so that `make test` reports an edit that invalidates a defect.
func TestEachDefectMatchesTheSourceOnce(t *testing.T) {
	for _, d := range defects {
		t.Run(d.name, func(t *testing.T) { applyDefect(t, d) })
	}
}
