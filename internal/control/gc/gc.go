// Package gc deletes the files that can never be referenced again. A Collector decides, without I/O or a clock,
// and a Service runs it. Safety depends on the order in which the service fills an Input:
//
//  1. List the bucket.
//  2. Copy the running tasks. A task that is not among them has committed or never will.
//  3. Resolve every ambiguous swap, then read the records, which hold the caller's epoch.
//  4. Read the readers' pins.
package gc

import (
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// Input is the state of one collection.
type Input struct {
	// Listing has the sizes of the data files that a listing found and that are not deleted yet.
	Listing map[string]uint64
	Tasks   []*seguepb.Task
	// Epoch is the caller's.
	Epoch uint64
	catalog.CollectionRecords
	// Pins has the lowest pinned revision of each shard that has a reader.
	Pins map[uint32]uint64
	// GraceTimes is the last Plan.GraceTimes of this collector or of an earlier leader's.
	GraceTimes GraceTimes
}

// GraceTimes has the start of grace periods in Unix milliseconds, by a hash of the object's identity.
// A wrong time or a collision changes only the delay of a deletion.
type GraceTimes = map[uint64]int64

// Plan is what may be removed.
type Plan struct {
	// DeletedKeys are data files to delete.
	DeletedKeys []string
	// ReleasedKeys has, by shard ID, the retired files to remove from the manifest after the deletions.
	ReleasedKeys map[uint32][]string
	// RemovedShardIDs are manifests to delete. Their files become orphans.
	RemovedShardIDs []uint32
	// RemovedCodebookIDs are codebooks to remove from the record. Their files become orphans.
	RemovedCodebookIDs []uint64
	// Remaining has the sizes of the files that neither a listed shard's contents, a snapshot nor the
	// record references, and that a later plan will delete.
	Remaining map[string]uint64
	// Pending is set if a later plan can do more without any change of the records.
	Pending bool
	// GraceTimes is what a successor needs to continue the grace periods, so that leaders with short terms
	// make progress. It omits the periods that began more than GracePeriod after the collector's first
	// plan: it then becomes empty under a stable leader, and a period restarts at most once per long term.
	GraceTimes GraceTimes
}

// Collector plans the garbage collection of one collection, and remembers since when each object has
// been garbage.
type Collector struct {
	GracePeriod time.Duration

	firstPlanTime time.Time
	garbageSince  map[garbageID]time.Time
	// codebookRevisions has the manifest revisions at which a codebook was first found unused.
	codebookRevisions map[uint64]map[uint32]uint64
}

// garbageID names an orphan (key), a retired file (key, shardID, revision), a manifest (shardID) or a codebook.
type garbageID struct {
	key        string
	shardID    uint32
	revision   uint64
	codebookID uint64
}

func (id garbageID) computeHash() uint64 {
	hash := fnv.New64a()
	fmt.Fprintf(hash, "%s %d %d %d", id.key, id.shardID, id.revision, id.codebookID)
	return hash.Sum64()
}

type planner struct {
	Input
	plan      Plan
	collector *Collector
	now       time.Time
	// garbageSince replaces the collector's map, which drops what is no longer garbage.
	garbageSince map[garbageID]time.Time
	// referenced has the files that stay, and retained those that something needs for now.
	referenced, retained map[string]bool
	// expiring has the files of the manifests that only the grace period keeps. Their own grace period
	// runs meanwhile: consecutive periods would need a leader's term of several times GracePeriod.
	expiring      map[string]bool
	usedCodebooks map[uint64]bool
}

// Plan returns what may be removed at now.
func (c *Collector) Plan(input Input, now time.Time) Plan {
	p := planner{
		Input:        input,
		collector:    c,
		now:          now,
		garbageSince: map[garbageID]time.Time{},
		plan: Plan{
			ReleasedKeys: map[uint32][]string{},
			Remaining:    map[string]uint64{},
			GraceTimes:   GraceTimes{},
		},
		referenced:    map[string]bool{},
		retained:      map[string]bool{},
		expiring:      map[string]bool{},
		usedCodebooks: map[uint64]bool{},
	}
	if c.firstPlanTime.IsZero() {
		c.firstPlanTime = now
	}
	p.markReferences()
	p.markTasks()
	p.markManifests()
	p.planCodebooks()
	p.planFiles()
	c.garbageSince = p.garbageSince
	for id, since := range c.garbageSince {
		if since.Sub(c.firstPlanTime) < c.GracePeriod && c.GracePeriod > 0 {
			p.plan.GraceTimes[id.computeHash()] = since.UnixMilli()
		}
	}
	return p.plan
}

// continueGracePeriod keeps the grace period of id running if it has begun, and reports whether it has.
func (p *planner) continueGracePeriod(id garbageID) bool {
	since, hasBegun := p.collector.garbageSince[id]
	if !hasBegun && len(p.GraceTimes) > 0 {
		var startUnixMs int64
		startUnixMs, hasBegun = p.GraceTimes[id.computeHash()]
		// The clock of an earlier leader may have been ahead.
		since = p.now.Add(-max(p.now.Sub(time.UnixMilli(startUnixMs)), 0))
	}
	if hasBegun {
		p.garbageSince[id] = since
	}
	return hasBegun
}

// hasExpired records that id is garbage, and reports whether the grace period has passed.
func (p *planner) hasExpired(id garbageID) bool {
	if !p.continueGracePeriod(id) {
		p.garbageSince[id] = p.now
	}
	isExpired := p.now.Sub(p.garbageSince[id]) >= p.collector.GracePeriod
	p.plan.Pending = p.plan.Pending || !isExpired
	return isExpired
}

// isPinned reports whether a reader of the shard may use a revision below the given one.
func (p *planner) isPinned(shardID uint32, revision uint64) bool {
	pin, hasReader := p.Pins[shardID]
	isPinned := hasReader && pin < revision
	p.plan.Pending = p.plan.Pending || isPinned
	return isPinned
}

func (p *planner) markReference(keys map[string]bool, reference catalog.Reference) {
	keys[reference.File.GetKey()] = true
	p.usedCodebooks[reference.CodebookID] = true
}

func (p *planner) markReferences() {
	for _, reference := range p.IndexReferences() {
		if reference.Use != catalog.UseNone {
			p.markReference(p.referenced, reference)
		}
	}
}

func (p *planner) markContents(keys map[string]bool, contents *seguepb.ShardContents) {
	for _, reference := range catalog.ListContentsReferences(contents, catalog.UseNone) {
		p.markReference(keys, reference)
	}
}

func (p *planner) markTasks() {
	for _, task := range p.Tasks {
		p.markContents(p.retained, task.GetInputs())
		for _, codebook := range task.GetCollection().GetCodebooks() {
			if codebook.GetActive() {
				p.usedCodebooks[codebook.GetId()] = true
			}
		}
	}
}

func (p *planner) markManifests() {
	isSplitting := false
	for _, shard := range p.Collection.GetShards() {
		isSplitting = isSplitting || !p.Dropped && p.Manifests[shard.GetId()].GetSealed()
	}
	for shardID, manifest := range p.Manifests {
		if p.IsLiveShard(shardID) {
			continue
		}
		_, hasReader := p.Pins[shardID]
		// An unsealed manifest that the record does not list yet is a child of the current split.
		isChild := isSplitting && !manifest.GetSealed()
		if hasReader || isChild || !p.hasExpired(garbageID{shardID: shardID}) {
			if hasReader || isChild {
				p.markContents(p.retained, manifest.GetContents())
			} else {
				p.markContents(p.expiring, manifest.GetContents())
			}
			for _, file := range catalog.ListFiles(manifest.GetContents()) {
				p.plan.Remaining[file.GetKey()] = file.GetSizeBytes()
			}
			p.plan.Pending = true
		} else if len(manifest.GetSnapshots()) == 0 && len(manifest.GetRetiredFiles()) == 0 {
			p.plan.RemovedShardIDs = append(p.plan.RemovedShardIDs, shardID)
		}
	}
}

// hasCodebookExpired is hasExpired for a codebook. The grace period of its file runs at the same time.
func (p *planner) hasCodebookExpired(codebook *seguepb.CodebookReference) bool {
	p.hasExpired(garbageID{key: codebook.GetFile().GetKey()})
	return p.hasExpired(garbageID{codebookID: codebook.GetId()})
}

func (p *planner) planCodebooks() {
	isAbandoned := p.Dropped && len(p.Snapshots)+len(p.Pins)+len(p.Tasks) == 0
	revisions := map[uint64]map[uint32]uint64{}
	for _, codebook := range p.Collection.GetCodebooks() {
		codebookID := codebook.GetId()
		p.referenced[codebook.GetFile().GetKey()] = true
		if isAbandoned {
			p.hasCodebookExpired(codebook) // Its grace period runs with those of the manifests.
		}
		if p.usedCodebooks[codebookID] {
			continue
		}
		p.continueGracePeriod(garbageID{codebookID: codebookID})
		p.continueGracePeriod(garbageID{key: codebook.GetFile().GetKey()})
		// A reader of an earlier revision may still need the codebook.
		if revisions[codebookID] = p.collector.codebookRevisions[codebookID]; revisions[codebookID] == nil {
			revisions[codebookID] = map[uint32]uint64{}
			for shardID, manifest := range p.Manifests {
				revisions[codebookID][shardID] = manifest.GetHeader().GetRevision()
			}
			// A task may have started with the codebook after Tasks was copied. The next input has that task.
			p.plan.Pending = true
			continue
		}
		isPinned := false
		for shardID, revision := range revisions[codebookID] {
			isPinned = p.isPinned(shardID, revision) || isPinned
		}
		if !isPinned && p.hasCodebookExpired(codebook) {
			p.plan.RemovedCodebookIDs = append(p.plan.RemovedCodebookIDs, codebookID)
		}
	}
	p.collector.codebookRevisions = revisions
}

func (p *planner) planFiles() {
	deleted, retired := map[string]bool{}, map[string]bool{}
	for shardID, manifest := range p.Manifests {
		for _, file := range manifest.GetRetiredFiles() {
			retired[file.GetKey()], p.plan.Remaining[file.GetKey()] = true, file.GetSizeBytes()
			id := garbageID{key: file.GetKey(), shardID: shardID, revision: file.GetRevision()}
			// A restarted reader pins every revision until it reports. That defers a deletion, but restarts no period.
			p.continueGracePeriod(id)
			if p.isPinned(shardID, file.GetRevision()) || !p.hasExpired(id) {
				p.retained[file.GetKey()] = true
			}
		}
	}
	for shardID, manifest := range p.Manifests {
		for _, file := range manifest.GetRetiredFiles() {
			if key := file.GetKey(); p.retained[key] || p.expiring[key] {
				p.plan.Pending = true
			} else {
				// Whatever still references the file retires it again later.
				p.plan.ReleasedKeys[shardID] = append(p.plan.ReleasedKeys[shardID], key)
				deleted[key] = !p.referenced[key]
			}
		}
	}
	for key, sizeBytes := range p.Listing {
		epoch, attemptID, err := catalog.ParseDataKey(key)
		if err != nil || p.referenced[key] || retired[key] {
			continue
		}
		p.plan.Remaining[key] = sizeBytes
		isRunning := slices.ContainsFunc(
			p.Tasks,
			func(task *seguepb.Task) bool { return task.GetAttemptId() == attemptID },
		)
		if epoch > p.Epoch || isRunning || p.retained[key] {
			p.plan.Pending = true
		} else {
			deleted[key] = p.hasExpired(garbageID{key: key}) && !p.expiring[key]
		}
	}
	maps.DeleteFunc(deleted, func(_ string, isDeleted bool) bool { return !isDeleted })
	maps.DeleteFunc(p.plan.Remaining, func(key string, _ uint64) bool { return deleted[key] || p.referenced[key] })
	p.plan.DeletedKeys = slices.Sorted(maps.Keys(deleted))
}
