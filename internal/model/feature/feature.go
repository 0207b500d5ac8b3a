// Package feature lists the behaviours that some binaries lack and that the version of a stored format does
// not identify. A request that a node without a feature would answer differently requires that feature, and
// is sent only on a connection whose handshake names it. docs/internals/architecture.md describes how to add one.
package feature

import (
	"fmt"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
)

// Set has one bit for each feature.
type Set uint64

// The features. Nodes exchange the bits: append, and never reuse one.
const (
	// StrictDecoding is the refusal of unknown request fields and unknown field types.
	StrictDecoding Set = 1 << iota
	// ExactNumbers is the exact comparison, in filters, of integers above 2^63 and of whole Double elements above 2^53.
	ExactNumbers
	// PeerService is the service with which a starting node checks its ID and its bucket.
	PeerService
	// IterationViews is the retention of a search iterator's view, and the fingerprint of its rows.
	IterationViews
	// ReadCancellation is the request that stops another request of its connection.
	ReadCancellation
	// IterationRestore is the restoration of a search iterator's lost view from its end sequence.
	IterationRestore
	// Float64Ranking is the order of hits by float64 distances. A node uses it only for a search that requires it.
	Float64Ranking
	// SearchEffort is the field Search.effort.
	SearchEffort
	// BaselineCheck is the refusal to run beside a node that lacks Baseline.
	BaselineCheck
	// IterationLastKey is a proxy's continuation of a search iterator among rows of equal distance.
	IterationLastKey
	// CompoundSearch is the field ReadRequest.sub_searches, which grouped and hybrid searches use.
	CompoundSearch
	// Rehearsal is the field Task.rehearsal.
	Rehearsal
	// Downgrade is the knowledge of a downgrading gate, and a log owner's refusal of newer records.
	Downgrade
	// PartitionedRuns is the field RewriteTask.partition_depth.
	PartitionedRuns
	// OrderedLevels states that the levels of Search.probes have their groups best first, which saves a node their order.
	OrderedLevels
	// SparseSearch is sparse vector fields, BM25 functions and TEXT_MATCH.
	SparseSearch
	// RetainedViews is the fields ReadRequest.view_pin, Iteration.expiry_bound_unix_ms and Iteration.is_finished.
	RetainedViews
	// StopWordOrder is a proxy's knowledge of the built-in analyzers that remove stop words before the stemmer.
	// Proxies of 0.7.0 select the stored order by it.
	StopWordOrder
	// BinomialShares is ivf.ComputeShareCount for Search.returns_share, and a proxy's repeat of only the exhausted calls.
	BinomialShares
	// PackedProbes is the shorter encoding of Search.probes.
	PackedProbes
	// ConfirmedViews is the field IterationView.fingerprint in a request.
	ConfirmedViews
	// ReadShift is a proxy's handling of NodeDirective.shifted_addresses.
	ReadShift
	// PartialFlushes is the field FlushTask.may_end_early.
	PartialFlushes
	// DifficultEfforts is the field Search.difficult_efforts, and a proxy's class for each difficulty range.
	DifficultEfforts
	// AnnouncedIterations is the field Iteration.is_announcement.
	AnnouncedIterations
	// SharedRaisedEffort is a proxy's use of an effort above the default for all difficulty ranges if the first has it.
	SharedRaisedEffort
	// RowSamples is the field ReadRequest.sample_size.
	RowSamples
)

// Baseline has the features of d58eb88, the oldest release that runs beside this binary. Its nodes still select their
// behaviour by these bits, so handshakes and requests carry them.
const Baseline = StrictDecoding | ExactNumbers | PeerService | IterationViews | ReadCancellation | IterationRestore |
	Float64Ranking

// HasBaseline reports whether node may run beside this binary.
func HasBaseline(node *seguepb.NodeRegistration) bool {
	return Set(node.GetFeatures()).Contains(Baseline)
}

// definitions has a row for each feature that this binary supports.
var definitions = []struct {
	feature Set
	name    string
	// generation is the first that needs the feature on every node, or 0 if only requests need it. A feature
	// that changes stored data has one, because the gate keeps a node without it out of the cluster.
	generation uint32
}{
	{StrictDecoding, "strict_decoding", 3},
	{ExactNumbers, "exact_numbers", 0},
	{PeerService, "peer_service", 0},
	{IterationViews, "iteration_views", 0},
	{ReadCancellation, "read_cancellation", 0},
	{IterationRestore, "iteration_restore", 0},
	{Float64Ranking, "float64_ranking", 0},
	{SearchEffort, "search_effort", 0},
	{BaselineCheck, "baseline_check", 0},
	{IterationLastKey, "iteration_last_key", 0},
	{CompoundSearch, "compound_search", 0},
	{Rehearsal, "rehearsal", 0},
	{Downgrade, "downgrade", 0},
	{PartitionedRuns, "partitioned_runs", 0},
	{OrderedLevels, "ordered_levels", 0},
	{SparseSearch, "sparse_search", 3},
	{RetainedViews, "retained_views", 0},
	{StopWordOrder, "stop_word_order", 0},
	{BinomialShares, "binomial_shares", 0},
	{PackedProbes, "packed_probes", 0},
	{ConfirmedViews, "confirmed_views", 0},
	{ReadShift, "read_shift", 0},
	{PartialFlushes, "partial_flushes", 0},
	{DifficultEfforts, "difficult_efforts", 0},
	{AnnouncedIterations, "announced_iterations", 0},
	{SharedRaisedEffort, "shared_raised_effort", 0},
	{RowSamples, "row_samples", 0},
}

// GetSupported returns the features of this binary.
func GetSupported() (supported Set) {
	for _, definition := range definitions {
		supported |= definition.feature
	}
	return supported
}

// GetRequired returns the features that every node needs before the cluster writes generation.
func GetRequired(generation uint32) (required Set) {
	for _, definition := range definitions {
		if definition.generation != 0 && definition.generation <= generation {
			required |= definition.feature
		}
	}
	return required
}

// Contains reports whether s has every feature of required.
func (s Set) Contains(required Set) bool { return required&^s == 0 }

// String returns the names of the features, and the bits of those that this binary does not know.
func (s Set) String() string {
	var names []string
	for _, definition := range definitions {
		if s.Contains(definition.feature) {
			names = append(names, definition.name)
		}
	}
	if unknown := s &^ GetSupported(); unknown != 0 {
		names = append(names, fmt.Sprintf("%#x", uint64(unknown)))
	}
	return strings.Join(names, ", ")
}
