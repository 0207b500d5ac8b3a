package compaction

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// Trigger is the reason for a task. Lower values have priority.
type Trigger int

// The triggers.
const (
	TriggerManual Trigger = iota
	TriggerCodebook
	TriggerRunCount
	TriggerTombstones
	TriggerDeadRows
	TriggerOutOfRange
	TriggerRetry
	TriggerConversion
	// TriggerTinyRuns is last, because frequent flushes can need every slot for it, and no limit requires it.
	TriggerTinyRuns
)

func (t Trigger) String() string {
	return [...]string{
		"manual", "codebook", "run count", "tombstones", "dead rows", "out of range", "retry", "conversion", "tiny runs",
	}[t]
}

// The thresholds of the triggers. journal/control/compaction-policy.md and journal/control/compaction-debt.md have the measurements.
const (
	maxRunCount = 20
	// With a limit of n runs, 3*n*n/8 flushes are merged only once. journal/control/load-rewrites.md has the measurements.
	maxLoadingRunCount = 32
	// A run of at most maxFlushedRunSegments full segments counts as the output of a flush.
	maxFlushedRunSegments = 4
	// A partitioned run is divided for up to maxPartitionDepth splits, and has a full segment in
	// each partition. Each partition is a further slice of every list until a replica has merged the indexes.
	maxPartitionDepth = 2
	// A segment is rewritten alone at maxDeadFraction, or at maxSingleRunDeadFraction if the shard has no
	// other run to merge it with.
	maxDeadFraction          = 0.5
	maxSingleRunDeadFraction = 0.3
	// maxReassignedSegments bounds a reassignment, in full segments. Each yields a run.
	maxReassignedSegments = 32
	maxTombstoneFileCount = 16
	// minFilteredTombstones is the volume below which reading every key costs more than it saves.
	minFilteredTombstones = 1 << 16
	// isolationFailureCount is the number of failures after which a segment gets tasks of its own.
	isolationFailureCount = 2
)

// Failure describes the failed tasks of one input.
type Failure struct {
	Count int
	// BackedOff is set until the input may be tried again.
	BackedOff bool
}

// Input is everything that Plan reads. An input ID is a segment's ID or a tombstone file's key.
type Input struct {
	Shard
	// Generation is the one that tasks write.
	Generation   format.Generation
	SegmentBytes uint64
	// Running are the shard's unfinished tasks.
	Running []*Task
	// Failures is indexed by input ID.
	Failures map[string]Failure
	// Manual requests a merge into one run.
	Manual bool
	// MergeEarly is set for the shard that SelectEarlyMerge returns.
	MergeEarly bool
	// Loading is set while the collection grows quickly.
	Loading bool
	// IsLarge is set from an eighth of the size at which the shard splits. A load then writes partitioned runs.
	IsLarge bool
	// Training is set while a new codebook is trained, which will rewrite every segment.
	Training         bool
	ConversionPaused bool
	// MaxMemoryBytes, unless it is 0, excludes the tasks other than conversions that need more on their worker.
	// Smaller tasks then get their inputs.
	MaxMemoryBytes uint64
}

// Task is a rewrite of segments or a merge of tombstone files.
type Task struct {
	Trigger Trigger
	// Inputs is what the worker reads. A rewrite replaces the segments, and a merge the tombstone files.
	Inputs *seguepb.ShardContents
	// MergeTombstones is nil for a rewrite.
	MergeTombstones *seguepb.MergeTombstonesTask
	// RunID is the run that the outputs stay in, or "" if they form a new one.
	RunID string
	// Reassigns is set if rows get new lists, which needs the index capability.
	Reassigns          bool
	TargetSegmentBytes uint64
	// PartitionDepth is RewriteTask.partition_depth.
	PartitionDepth uint32
	// ReplacesOldFiles is set if the task advances a conversion, whatever its trigger.
	ReplacesOldFiles bool
	// InputBytes is the size of the files that the task replaces.
	InputBytes uint64

	// liveFraction is the mean of the input segments of a rewrite.
	liveFraction float64
	// paddingBytes is the size of the added fields that the outputs have and the inputs lack.
	paddingBytes uint64
}

// ListInputIDs returns the IDs of the inputs that the task replaces.
func (t *Task) ListInputIDs() (inputIDs []string) {
	if t.MergeTombstones != nil {
		for _, file := range t.Inputs.GetTombstoneFiles() {
			inputIDs = append(inputIDs, file.GetFile().GetKey())
		}
		return inputIDs
	}
	for _, segment := range t.Inputs.GetSegments() {
		inputIDs = append(inputIDs, segment.GetId())
	}
	return inputIDs
}

type planner struct {
	Input
	runs        []run
	targetBytes uint64
	// claimed has the input IDs of the running and the planned tasks.
	claimed map[string]bool
	tasks   []*Task
	// hasExcludedTask is set once a task has exceeded MaxMemoryBytes.
	hasExcludedTask bool
}

// Plan returns the tasks that a shard needs now, in order of priority. No two tasks, running ones
// included, replace the same input.
func Plan(input Input) []*Task {
	if input.Manifest.GetSealed() {
		return nil
	}
	p := planner{Input: input, runs: input.listRuns(), claimed: map[string]bool{}}
	p.targetBytes = GetTargetSegmentBytes(input.SegmentBytes, sumSegmentBytes(input.listSegments()))
	for _, task := range input.Running {
		p.claimInputs(task)
	}
	isRequested := input.Manual || slices.ContainsFunc(input.ListRequestedSegments(), p.isMergeable)
	if isRequested {
		p.planManualMerge()
	}
	if !input.Training && (!isRequested || p.hasExcludedTask) {
		p.planReassignments()
		p.planDeadRowMerge()
		p.planRunMerge()
		p.planSmallRunMerge(TriggerConversion, p.needsConversion)
		p.planSmallRunMerge(TriggerOutOfRange, p.isOutOfRange)
		p.planSegmentRewrites()
		p.planTombstoneMerge()
	}
	// The reassignment will rewrite these rows again, but a long training must not end in refused writes.
	if input.Training && len(p.runs) >= overloadRunCount/2 {
		p.planRunMerge()
	}
	// The inputs with the highest dead fraction come first, because their rewrite releases the most memory.
	slices.SortStableFunc(p.tasks, func(left, right *Task) int {
		return cmp.Or(cmp.Compare(left.Trigger, right.Trigger), cmp.Compare(left.liveFraction, right.liveFraction))
	})
	return p.tasks
}

func (p *planner) claimInputs(task *Task) {
	for _, inputID := range task.ListInputIDs() {
		p.claimed[inputID] = true
	}
}

func (p *planner) isAvailable(inputID string) bool {
	return !p.claimed[inputID] && !p.Failures[inputID].BackedOff
}

func (p *planner) isIsolated(segment *seguepb.Segment) bool {
	return p.Failures[segment.GetId()].Count >= isolationFailureCount
}

// isMergeable reports whether a segment may share a task with others.
func (p *planner) isMergeable(segment *seguepb.Segment) bool {
	return p.isAvailable(segment.GetId()) && !p.isIsolated(segment)
}

func (p *planner) addTask(task *Task) {
	task.Inputs.FlushSequence = p.Manifest.GetContents().GetFlushSequence()
	task.TargetSegmentBytes = p.targetBytes
	task.paddingBytes = task.countPaddingBytes(p.Collection.GetSchema())
	memoryBytes := task.EstimateWorkerDemand(MaxSegmentDivisor).MemoryBytes
	if p.MaxMemoryBytes > 0 && memoryBytes > p.MaxMemoryBytes && task.Trigger != TriggerConversion {
		p.hasExcludedTask = true
		return
	}
	p.claimInputs(task)
	p.tasks = append(p.tasks, task)
}

func (p *planner) addRewrite(trigger Trigger, segments []*seguepb.Segment, runID string) *Task {
	task := &Task{
		Trigger: trigger,
		RunID:   runID,
		Inputs:  &seguepb.ShardContents{Segments: segments, TombstoneFiles: p.listTombstoneFiles(segments...)},
	}
	task.Reassigns = slices.ContainsFunc(
		segments,
		func(segment *seguepb.Segment) bool { return NeedsReassignment(p.Collection, segment) },
	)
	if task.Reassigns {
		task.RunID = ""
	}
	task.InputBytes, task.ReplacesOldFiles = sumSegmentBytes(segments), slices.ContainsFunc(segments, p.needsConversion)
	for _, segment := range segments {
		task.liveFraction += p.estimateLiveFraction(segment) / float64(len(segments))
	}
	outputSegmentCount := uint64(task.liveFraction*float64(task.InputBytes)) / p.targetBytes
	for p.Loading && p.IsLarge && task.PartitionDepth < maxPartitionDepth &&
		outputSegmentCount >= 2<<task.PartitionDepth {
		task.PartitionDepth++
	}
	p.addTask(task)
	return task
}

func (p *planner) listTombstoneFiles(segments ...*seguepb.Segment) []*seguepb.TombstoneFile {
	return ListTombstoneFiles(p.Manifest.GetContents().GetTombstoneFiles(), segments)
}

func (p *planner) planManualMerge() {
	if len(p.Running) > 0 {
		// New runs must not pile up behind a slow task. Their merges start no further one, so the wait ends.
		if !p.Training && slices.ContainsFunc(p.Running, func(task *Task) bool {
			return !slices.Contains([]Trigger{TriggerRunCount, TriggerTinyRuns, TriggerDeadRows}, task.Trigger)
		}) {
			p.planDeadRowMerge()
			p.planRunMerge()
		}
		return
	}
	segments := slices.DeleteFunc(
		slices.Clone(p.listSegments()),
		func(segment *seguepb.Segment) bool { return !p.isMergeable(segment) },
	)
	if len(segments) > 0 && (len(p.runs) > 1 || len(p.listTombstoneFiles(segments...)) > 0 ||
		slices.ContainsFunc(segments, p.isOutOfRange) || slices.ContainsFunc(p.ListRequestedSegments(), p.isMergeable)) {
		p.addRewrite(TriggerManual, segments, "")
	}
}

// planReassignments merges the segments of retired codebooks in large groups. A segment that is
// reassigned alone spreads over all lists and becomes a run, which a merge must rewrite again.
func (p *planner) planReassignments() {
	var group []*seguepb.Segment
	var groupBytes uint64
	for _, run := range p.runs {
		for _, segment := range run.segments {
			if !p.isMergeable(segment) || !NeedsReassignment(p.Collection, segment) {
				continue
			}
			group, groupBytes = append(group, segment), groupBytes+GetSegmentBytes(segment)
			if groupBytes >= maxReassignedSegments*p.targetBytes {
				p.addRewrite(TriggerCodebook, group, "")
				group, groupBytes = nil, 0
			}
		}
	}
	if len(group) > 0 {
		p.addRewrite(TriggerCodebook, group, "")
	}
}

// listMergeableRuns returns, in ascending order of size, the runs whose segments may all share a task.
func (p *planner) listMergeableRuns() []run {
	return slices.DeleteFunc(slices.Clone(p.runs), func(run run) bool {
		return slices.ContainsFunc(run.segments, func(segment *seguepb.Segment) bool { return !p.isMergeable(segment) })
	})
}

func (p *planner) needsConversion(segment *seguepb.Segment) bool {
	return !p.ConversionPaused && isOldSegment(segment, p.Generation)
}

// planDeadRowMerge merges all runs of a shard with many dead rows. Rewriting the segments in their runs
// would cost as much, and leave the merge of the runs to do. It omits the runs that are being converted, which
// drops their dead rows. The others are then merged early, so that a slow conversion does not overload the shard.
func (p *planner) planDeadRowMerge() {
	awaitsConversion := func(segment *seguepb.Segment) bool {
		return p.needsConversion(segment) && p.Failures[segment.GetId()].Count == 0
	}
	runs := slices.DeleteFunc(p.listMergeableRuns(), func(run run) bool {
		return slices.ContainsFunc(run.segments, awaitsConversion)
	})
	if len(runs) < 2 {
		return
	}
	threshold := maxDeadRatio
	if p.MergeEarly || len(runs) > maxRunCount || slices.ContainsFunc(p.listSegments(), awaitsConversion) {
		threshold /= 2
	}
	// The smaller runs of a shard whose largest run is in a task do not justify a merge.
	liveBytes, _ := p.measureRuns(p.runs)
	if _, deadBytes := p.measureRuns(runs); deadBytes > 0 && float64(deadBytes) >= threshold*float64(liveBytes) {
		p.addRewrite(TriggerDeadRows, concatSegments(runs), "")
	}
}

// planSmallRunMerge merges the runs of at most one full segment that need a rewrite, so that the
// next merge does not rewrite them again.
func (p *planner) planSmallRunMerge(trigger Trigger, needsRewrite func(*seguepb.Segment) bool) {
	runs := slices.DeleteFunc(p.listMergeableRuns(), func(run run) bool {
		return run.liveBytes > p.targetBytes || !slices.ContainsFunc(run.segments, needsRewrite)
	})
	if len(runs) > 1 {
		// It comes first, because it lowers the run count.
		p.addRewrite(trigger, concatSegments(runs), "").liveFraction = 0
	}
}

// planRunMerge merges the smallest runs when the shard has too many, or when they cost almost nothing.
func (p *planner) planRunMerge() {
	candidates := p.listMergeableRuns()
	runCount, merging := 0, map[string]bool{}
	for _, task := range slices.Concat(p.Running, p.tasks) {
		if task.MergeTombstones == nil && task.RunID == "" {
			runCount++
			for _, inputID := range task.ListInputIDs() {
				merging[inputID] = true
			}
		}
	}
	for _, run := range p.runs {
		if !merging[run.segments[0].GetId()] {
			runCount++
		}
	}
	if len(candidates) < 2 {
		return
	}
	selectedCount := 0
	for smallBytes := uint64(0); selectedCount < len(candidates); selectedCount++ {
		if smallBytes += candidates[selectedCount].liveBytes; smallBytes > p.SegmentBytes/8 {
			break
		}
	}
	trigger, runLimit := TriggerTinyRuns, maxRunCount
	if p.Loading {
		runLimit = maxLoadingRunCount
	}
	if runCount > runLimit {
		// While the flushed runs are the majority, a large shard merges only them, which rewrites no row for the second time.
		// During a conversion, planDeadRowMerge omits runs, so the whole tier must drop its dead rows here.
		flushedCount := sort.Search(len(candidates), func(index int) bool {
			return candidates[index].liveBytes > maxFlushedRunSegments*p.SegmentBytes
		})
		tierCount := p.selectTier(candidates, runCount-runLimit+1)
		if p.IsLarge && 2*flushedCount >= runLimit && !slices.ContainsFunc(p.listSegments(), p.needsConversion) {
			tierCount = min(tierCount, flushedCount)
		}
		trigger, selectedCount = TriggerRunCount, max(selectedCount, tierCount)
	}
	if selectedCount > 1 {
		p.addRewrite(
			trigger,
			p.appendOldRuns(concatSegments(candidates[:selectedCount]), candidates[selectedCount:]),
			"",
		)
	}
}

// appendOldRuns adds up to one full segment of the smallest old runs to a merge that has an old segment. Such a merge
// takes a slot of the conversion's share, so it must convert as much as a conversion task would.
func (p *planner) appendOldRuns(segments []*seguepb.Segment, candidates []run) []*seguepb.Segment {
	if !slices.ContainsFunc(segments, p.needsConversion) {
		return segments
	}
	var addedBytes uint64
	for _, run := range candidates {
		if addedBytes+run.liveBytes <= p.targetBytes && slices.ContainsFunc(run.segments, p.needsConversion) {
			segments, addedBytes = append(segments, run.segments...), addedBytes+run.liveBytes
		}
	}
	return segments
}

// selectTier returns how many of the smallest candidates to merge. After minCount of them, it takes
// each run that is at most tierRatio times the selection. With maxRunCount runs in geometric
// progression from the smallest to the shard's size, tierRatio is the step between two of them.
func (p *planner) selectTier(candidates []run, minCount int) int {
	var shardBytes, selectedBytes float64
	for _, run := range p.runs {
		shardBytes += float64(run.liveBytes)
	}
	tierRatio := max(
		1,
		math.Pow(shardBytes/float64(max(candidates[0].liveBytes, p.SegmentBytes/8, 1)), 1.0/maxRunCount)-1,
	)
	for index, run := range candidates {
		isLarger := index > 0 && float64(run.liveBytes) > tierRatio*selectedBytes
		// While other runs are in tasks, wait for them instead of merging a small run into a far larger one.
		isPremature := index > 0 && len(candidates) < len(p.runs) && float64(run.liveBytes) > 4*tierRatio*selectedBytes
		if isPremature || isLarger && index >= minCount {
			return index
		}
		selectedBytes += float64(run.liveBytes)
	}
	return len(candidates)
}

// planSegmentRewrites rewrites runs piecewise. A task takes one segment, or adjacent ones that fit in
// one output, so its output covers the same lists and stays in the run.
func (p *planner) planSegmentRewrites() {
	for _, run := range p.runs {
		for first, end := 0, 1; first < len(run.segments); first, end = end, end+1 {
			segment := run.segments[first]
			trigger, triggered := p.findSegmentTrigger(segment)
			if !triggered || !p.isAvailable(segment.GetId()) {
				continue
			}
			outputBytes := p.estimateLiveFraction(segment) * float64(GetSegmentBytes(segment))
			for ; end < len(run.segments) && !p.isIsolated(segment) && p.isMergeable(run.segments[end]); end++ {
				next := run.segments[end]
				outputBytes += p.estimateLiveFraction(next) * float64(GetSegmentBytes(next))
				if _, triggered := p.findSegmentTrigger(next); !triggered || outputBytes > float64(p.targetBytes) ||
					next.GetRange().GetStart() >= segment.GetRange().GetEnd() && segment.GetRange() != nil {
					break
				}
			}
			p.addRewrite(trigger, run.segments[first:end], segment.GetRunId())
		}
	}
}

func (p *planner) findSegmentTrigger(segment *seguepb.Segment) (trigger Trigger, triggered bool) {
	deadFraction := maxDeadFraction
	if len(p.runs) == 1 {
		deadFraction = maxSingleRunDeadFraction
	}
	// Replicas also count unflushed deletes, which a rewrite cannot apply.
	threshold := max(deadFraction*float64(segment.GetRowCount()), 1)
	switch {
	// A conversion does the work of the next two triggers too, and only it has a reserved share of the slots.
	case p.needsConversion(segment):
		return TriggerConversion, true
	case p.isOutOfRange(segment):
		return TriggerOutOfRange, true
	case float64(p.DeadRowCounts[segment.GetId()]) >= threshold &&
		(segment.GetRemovalRevision() < p.Collection.GetRowRemoval().GetRevision() ||
			float64(countTombstones(p.listTombstoneFiles(segment))) >= threshold):
		return TriggerDeadRows, true
	case isOldSegment(segment, p.Generation):
		return TriggerConversion, false
	}
	return TriggerRetry, p.isIsolated(segment)
}

func (p *planner) planTombstoneMerge() {
	files := p.Manifest.GetContents().GetTombstoneFiles()
	if len(files) == 0 ||
		slices.ContainsFunc(
			files,
			func(file *seguepb.TombstoneFile) bool { return !p.isAvailable(file.GetFile().GetKey()) },
		) {
		return
	}
	var rowCount uint64
	hasOldSegment := false
	for _, segment := range p.listSegments() {
		rowCount += segment.GetRowCount()
		hasOldSegment = hasOldSegment || isOldSegment(segment, p.Generation)
	}
	oldFiles := slices.DeleteFunc(
		slices.Clone(files),
		func(file *seguepb.TombstoneFile) bool { return !IsOldFile(file.GetFile(), p.Generation) },
	)
	files = slices.SortedStableFunc(slices.Values(files), func(left, right *seguepb.TombstoneFile) int {
		return cmp.Compare(right.GetTombstoneCount(), left.GetTombstoneCount())
	})
	tombstoneCount := countTombstones(files)
	switch {
	// Converting the segments usually makes the old tombstone files unnecessary, so they come last.
	case len(oldFiles) > 0 && !hasOldSegment && !p.ConversionPaused:
		p.addTombstoneMerge(TriggerConversion, oldFiles, true)
	// The result of a filtering merge has at most one tombstone per dead row, so it does not trigger another.
	// It waits for the shard's rewrites, which may make it unnecessary.
	case len(files) > 1 && !p.Loading && tombstoneCount >= max(rowCount/2, minFilteredTombstones) && len(p.claimed) == 0:
		p.addTombstoneMerge(TriggerTombstones, files, false)
	case len(files) > maxTombstoneFileCount:
		// Leave out each file that is larger than all the smaller ones together.
		for len(files) > maxTombstoneFileCount/2 && 2*files[0].GetTombstoneCount() > tombstoneCount {
			tombstoneCount, files = tombstoneCount-files[0].GetTombstoneCount(), files[1:]
		}
		p.addTombstoneMerge(TriggerTombstones, files, true)
	}
}

// selectFittingTombstoneFiles returns files unless their merge has failed. It then returns the smallest ones whose keys
// certainly fit into one output, and at least one. The bound is too high to apply it to a first attempt.
func (p *planner) selectFittingTombstoneFiles(files []*seguepb.TombstoneFile) []*seguepb.TombstoneFile {
	// No version stores a key in less than 1/maxKeyCompression of its size.
	const maxKeyCompression = 16
	hasFailed := func(file *seguepb.TombstoneFile) bool { return p.Failures[file.GetFile().GetKey()].Count > 0 }
	if !slices.ContainsFunc(files, hasFailed) {
		return files
	}
	key := schema.FindPrimaryKey(p.Collection.GetSchema())
	maxKeyBytes := uint64(cmp.Or(schema.NewColumn(key).Width, int(key.GetMaxLength()), math.MaxUint16))
	boundKeyBytes := func(file *seguepb.TombstoneFile) uint64 {
		return min(file.GetTombstoneCount()*maxKeyBytes, file.GetFile().GetSizeBytes()*maxKeyCompression)
	}
	sorted := slices.SortedStableFunc(slices.Values(files), func(left, right *seguepb.TombstoneFile) int {
		return cmp.Compare(boundKeyBytes(left), boundKeyBytes(right))
	})
	var totalBytes uint64
	for index, file := range sorted {
		if totalBytes += boundKeyBytes(file); totalBytes > column.MaxDataBytes && index > 0 {
			return sorted[:index]
		}
	}
	return files
}

func (p *planner) addTombstoneMerge(trigger Trigger, files []*seguepb.TombstoneFile, keepAll bool) {
	if fitting := p.selectFittingTombstoneFiles(files); len(fitting) < len(files) {
		// A filtering merge of a part would be planned again and again.
		if files, keepAll = fitting, true; len(files) < 2 && trigger != TriggerConversion {
			return
		}
	}
	segments := slices.DeleteFunc(slices.Clone(p.listSegments()), func(segment *seguepb.Segment) bool {
		return len(ListTombstoneFiles(files, []*seguepb.Segment{segment})) == 0
	})
	var inputBytes uint64
	for _, file := range files {
		inputBytes += file.GetFile().GetSizeBytes()
	}
	p.addTask(&Task{
		Trigger:         trigger,
		InputBytes:      inputBytes,
		MergeTombstones: &seguepb.MergeTombstonesTask{KeepAll: keepAll},
		Inputs: &seguepb.ShardContents{
			Segments:       segments,
			TombstoneFiles: files,
		},
		ReplacesOldFiles: trigger == TriggerConversion,
	})
}

// Summary describes the files of a shard, outside snapshots.
type Summary struct {
	SegmentCounts, BytesByVersion map[format.Version]uint64
	// OldBytes is the input size of the remaining conversion. It is 0 only if no file is old.
	OldBytes uint64
	// ReassignmentRowCount counts the rows that lack an index under an active codebook.
	ReassignmentRowCount uint64
}

// Summarize returns the summary of a shard whose tasks write generation.
func Summarize(shard Shard, generation format.Generation) Summary {
	summary := Summary{SegmentCounts: map[format.Version]uint64{}, BytesByVersion: map[format.Version]uint64{}}
	for _, file := range catalog.ListFiles(shard.Manifest.GetContents()) {
		summary.BytesByVersion[file.GetVersion()] += file.GetSizeBytes()
	}
	for _, segment := range shard.listSegments() {
		if files := segment.GetFiles(); len(files) > 0 {
			summary.SegmentCounts[files[0].GetVersion()]++
		}
		if isOldSegment(segment, generation) {
			summary.OldBytes += max(GetSegmentBytes(segment), 1)
		}
		if NeedsReassignment(shard.Collection, segment) {
			summary.ReassignmentRowCount += segment.GetRowCount()
		}
	}
	for _, file := range shard.Manifest.GetContents().GetTombstoneFiles() {
		if IsOldFile(file.GetFile(), generation) {
			summary.OldBytes += max(file.GetFile().GetSizeBytes(), 1)
		}
	}
	return summary
}
