package audit

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// An audit finds a missing file by a listing, but reads only those that an error names. A scrub verifies the others,
// so that a corrupt one is found while a query node's cache still has it. See journal/bugs/bug-2802-unread-damage.md.
const (
	// firstScrubDelay keeps the reads of a scrub out of a rolling restart, and out of the load that follows it.
	firstScrubDelay = time.Hour
	// scrubInterval is the time from the end of one scrub to the start of the next.
	scrubInterval       = 24 * time.Hour
	scrubBytesPerSecond = 4 << 20
	// minScrubFileBytes is the size for which a smaller file counts, which bounds the rate of requests.
	minScrubFileBytes = 1 << 20
)

// RunScrubs verifies the checksum of each referenced file at a bounded rate, until the term ends. It only requests the
// audit of a corrupt file, and so holds no collection's operation slot.
func (a *Auditor) RunScrubs() {
	ctx := a.cluster.Context
	for delay := firstScrubDelay; syncutil.Sleep(ctx, delay); delay = scrubInterval {
		for _, file := range a.listScrubFiles() {
			// A missing file is retired by now, or the next audit's listing shows it.
			if err := a.verifyFile(ctx, file); errors.Is(err, format.ErrCorrupt) {
				a.cluster.RequestAudit(catalog.ParseCollectionID(file.GetKey()), file.GetKey())
			}
			seconds := float64(max(file.GetSizeBytes(), minScrubFileBytes)) / scrubBytesPerSecond
			if !syncutil.Sleep(ctx, time.Duration(seconds*float64(time.Second))) {
				return
			}
		}
	}
}

// listScrubFiles returns the files in random order, so that terms that are shorter than a scrub verify different ones.
func (a *Auditor) listScrubFiles() (files []*seguepb.FileReference) {
	for _, collection := range a.listCollections() {
		for _, reference := range a.cluster.Mirror.GetCollectionRecords(collection.ID).IndexReferences() {
			if reference.Use != catalog.UseNone {
				files = append(files, reference.File)
			}
		}
	}
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	return files
}
