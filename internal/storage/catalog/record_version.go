package catalog

import (
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	// RecordVersion is the format version of a catalog record that every release interprets correctly.
	RecordVersion = 1
	// generation3RecordVersion has the same layout, and marks a record that uses generation 3. The gate excludes
	// earlier servers, but neither one that was paused after its check nor an earlier seguectl.
	generation3RecordVersion = 2
)

var recordVersions = format.Range{Min: RecordVersion, Max: generation3RecordVersion}

func selectRecordVersion(record Record) format.Version {
	if getRecordGeneration(record) >= 3 {
		return generation3RecordVersion
	}
	return RecordVersion
}

// getRecordGeneration returns the first generation whose binaries know every property of record.
func getRecordGeneration(record Record) format.Generation {
	generation := format.Generation(1)
	switch record := record.(type) {
	case *seguepb.CollectionRecord:
		generation = schema.GetCollectionGeneration(record)
	case *seguepb.AccessRecord:
		for _, role := range record.GetRoles() {
			if slices.ContainsFunc(
				role.GetGrants(),
				func(grant *seguepb.Grant) bool { return grant.GetDatabase() != "" },
			) {
				return 3
			}
		}
	case *seguepb.Directory:
		if record.GetLastDatabaseId() != 0 {
			return 3
		}
		for _, snapshot := range record.GetSnapshots() {
			generation = max(generation, schema.GetCollectionGeneration(snapshot.GetCollection()))
		}
	case *seguepb.NameHistory:
		for _, release := range record.GetReleases() {
			generation = max(generation, schema.GetCollectionGeneration(release.GetCollection()))
		}
	}
	return generation
}
