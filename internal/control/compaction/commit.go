package compaction

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

var (
	// ErrInputsChanged reports that the manifest no longer has what the task read.
	ErrInputsChanged = errors.New("the task's inputs have changed")
	// ErrInvalidResult reports a result that does not account for the task's inputs.
	ErrInvalidResult = errors.New("invalid task result")
)

// CommitFlush appends the result of a flush of the chunks [fromSequence, endSequence) as the run runID.
func CommitFlush(
	manifest *seguepb.Manifest,
	fromSequence, endSequence uint64,
	result *seguepb.TaskResult,
	runID string,
) error {
	if sequence := manifest.GetContents().
		GetFlushSequence(); sequence != fromSequence || manifest.GetSealed() ||
		manifest.GetHeader() == nil {
		return fmt.Errorf(
			"%w: flush sequence is %d, expected %d, sealed is %t",
			ErrInputsChanged,
			sequence,
			fromSequence,
			manifest.GetSealed(),
		)
	}
	if endSequence <= fromSequence {
		return fmt.Errorf(
			"%w: end sequence %d is not above the flush sequence %d",
			ErrInvalidResult,
			endSequence,
			fromSequence,
		)
	}
	if err := checkSegments(result, result.GetInputRowCount(), 0, endSequence); err != nil {
		return err
	}
	if len(result.GetSegments()) > 0 && len(result.GetTombstoneFiles()) == 0 &&
		len(manifest.GetContents().GetSegments()) > 0 {
		return fmt.Errorf("%w: a flush with rows has no tombstone file", ErrInvalidResult)
	}
	for _, file := range result.GetTombstoneFiles() {
		if file.GetEndSequence() <= fromSequence || file.GetEndSequence() > endSequence {
			return fmt.Errorf(
				"%w: tombstone end sequence %d is outside (%d, %d]",
				ErrInvalidResult,
				file.GetEndSequence(),
				fromSequence,
				endSequence,
			)
		}
	}
	if manifest.Contents == nil {
		manifest.Contents = &seguepb.ShardContents{}
	}
	manifest.Contents.FlushSequence = endSequence
	manifest.FlushedRowCount += countRows(result.GetSegments())
	addOutputs(manifest, result, runID)
	return nil
}

// CommitTask replaces the task's inputs with its result. newRunID names the outputs' run unless they
// stay in the inputs' run.
func CommitTask(manifest *seguepb.Manifest, task *Task, result *seguepb.TaskResult, newRunID string) error {
	if manifest.GetSealed() || manifest.GetContents() == nil {
		return fmt.Errorf("%w: the manifest is sealed or absent", ErrInputsChanged)
	}
	if task.MergeTombstones != nil {
		return commitTombstoneMerge(manifest, task.Inputs, result)
	}
	inputs := task.Inputs.GetSegments()
	stored := map[string]*seguepb.Segment{}
	for _, segment := range manifest.Contents.Segments {
		stored[segment.GetId()] = segment
	}
	for _, input := range inputs {
		if !proto.Equal(stored[input.GetId()], input) {
			return fmt.Errorf("%w: segment %s", ErrInputsChanged, input.GetId())
		}
		delete(stored, input.GetId())
	}
	if err := checkSegments(
		result,
		countRows(inputs),
		task.Inputs.GetFlushSequence(),
		task.Inputs.GetFlushSequence(),
	); err != nil {
		return err
	}
	if count := len(result.GetTombstoneFiles()); count > 0 {
		return fmt.Errorf("%w: a rewrite returned %d tombstone files", ErrInvalidResult, count)
	}
	runID := task.RunID
	if runID == "" || slices.ContainsFunc(result.GetSegments(), func(output *seguepb.Segment) bool {
		return getSortIndex(output).GetCodebookId() != getSortIndex(inputs[0]).GetCodebookId()
	}) {
		runID = newRunID
	}
	manifest.Contents.Segments = slices.DeleteFunc(
		manifest.Contents.Segments,
		func(segment *seguepb.Segment) bool { return stored[segment.GetId()] == nil },
	)
	for _, input := range inputs {
		RetireFiles(manifest, catalog.ListSegmentFiles(input)...)
	}
	addOutputs(manifest, result, runID)
	return nil
}

// commitTombstoneMerge needs no unchanged segments: every later segment has only rows of the input
// segments, or rows that are newer than every input tombstone.
func commitTombstoneMerge(manifest *seguepb.Manifest, inputs *seguepb.ShardContents, result *seguepb.TaskResult) error {
	for _, input := range inputs.GetTombstoneFiles() {
		if !slices.ContainsFunc(
			manifest.Contents.TombstoneFiles,
			func(file *seguepb.TombstoneFile) bool { return proto.Equal(file, input) },
		) {
			return fmt.Errorf("%w: tombstone file %s", ErrInputsChanged, input.GetFile().GetKey())
		}
	}
	if len(result.GetSegments()) > 0 || len(result.GetTombstoneFiles()) > 1 {
		return fmt.Errorf(
			"%w: a tombstone merge returned %d segments and %d files",
			ErrInvalidResult,
			len(result.GetSegments()),
			len(result.GetTombstoneFiles()),
		)
	}
	for _, output := range result.GetTombstoneFiles() {
		if output.GetEndSequence() > inputs.GetFlushSequence() {
			return fmt.Errorf(
				"%w: tombstone end sequence %d is above the flush sequence %d",
				ErrInvalidResult,
				output.GetEndSequence(),
				inputs.GetFlushSequence(),
			)
		}
	}
	removeTombstoneFiles(
		manifest,
		func(file *seguepb.TombstoneFile) bool { return containsTombstoneFile(inputs.GetTombstoneFiles(), file) },
	)
	addOutputs(manifest, result, "")
	return nil
}

func countRows(segments []*seguepb.Segment) (rowCount uint64) {
	for _, segment := range segments {
		rowCount += segment.GetRowCount()
	}
	return rowCount
}

func checkSegments(result *seguepb.TaskResult, inputRowCount, minAppliedSequence, maxAppliedSequence uint64) error {
	if outputRowCount := countRows(
		result.GetSegments(),
	); result.GetInputRowCount() != inputRowCount ||
		outputRowCount+result.GetDroppedRowCount() != inputRowCount {
		return fmt.Errorf("%w: %d rows were read, %d written and %d dropped, expected %d input rows",
			ErrInvalidResult, result.GetInputRowCount(), outputRowCount, result.GetDroppedRowCount(), inputRowCount)
	}
	for _, segment := range result.GetSegments() {
		if segment.GetId() == "" || len(segment.GetFiles()) == 0 {
			return fmt.Errorf("%w: segment %q has %d files", ErrInvalidResult, segment.GetId(), len(segment.GetFiles()))
		}
		if sequence := segment.GetDeletesAppliedSequence(); sequence < minAppliedSequence ||
			sequence > maxAppliedSequence {
			return fmt.Errorf(
				"%w: segment %s has deletes applied through %d, outside [%d, %d]",
				ErrInvalidResult,
				segment.GetId(),
				sequence,
				minAppliedSequence,
				maxAppliedSequence,
			)
		}
	}
	return nil
}

// addOutputs appends the result, then retires the tombstone files that no segment needs.
func addOutputs(manifest *seguepb.Manifest, result *seguepb.TaskResult, runID string) {
	contents := manifest.Contents
	for _, segment := range result.GetSegments() {
		segment = proto.CloneOf(segment)
		segment.RunId = runID
		contents.Segments = append(contents.Segments, segment)
	}
	contents.TombstoneFiles = append(contents.TombstoneFiles, result.GetTombstoneFiles()...)
	needed := ListTombstoneFiles(contents.TombstoneFiles, contents.Segments)
	removeTombstoneFiles(
		manifest,
		func(file *seguepb.TombstoneFile) bool { return !containsTombstoneFile(needed, file) },
	)
}

func containsTombstoneFile(files []*seguepb.TombstoneFile, file *seguepb.TombstoneFile) bool {
	return slices.ContainsFunc(
		files,
		func(other *seguepb.TombstoneFile) bool { return other.GetFile().GetKey() == file.GetFile().GetKey() },
	)
}

func removeTombstoneFiles(manifest *seguepb.Manifest, matches func(*seguepb.TombstoneFile) bool) {
	manifest.Contents.TombstoneFiles = slices.DeleteFunc(
		manifest.Contents.TombstoneFiles,
		func(file *seguepb.TombstoneFile) bool {
			if !matches(file) {
				return false
			}
			RetireFiles(manifest, file.GetFile())
			return true
		},
	)
}

// RetireFiles records that the revision which replaces manifest no longer references files.
func RetireFiles(manifest *seguepb.Manifest, files ...*seguepb.FileReference) {
	for _, file := range files {
		manifest.RetiredFiles = append(manifest.RetiredFiles, &seguepb.RetiredFile{
			Key: file.GetKey(), Revision: manifest.GetHeader().GetRevision() + 1, SizeBytes: file.GetSizeBytes(),
		})
	}
}
