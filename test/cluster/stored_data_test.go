package cluster

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	keyedUpsertBody = `{"collectionName":"keyed","data":[{"id":1,"vector":[1,2],"label":%d}]}`
	automaticBody   = `{"collectionName":"automatic","data":[{"vector":[1,2],"label":1}]}`
)

// storedData is a cluster whose bucket one release has filled with every kind of object.
type storedData struct {
	*testCluster
	// expectedFiles is the result of writeFixtureRows.
	expectedFiles map[string][]byte
	// hasDroppedCollection is false for fe14de3, and hasRequestArchive is also false for a3fa6a5.
	hasDroppedCollection, hasRequestArchive bool
	automaticRowCount                       int
}

func runForEachGeneration(t *testing.T, name string, run func(t *testing.T, generation uint32)) {
	for generation := range serverNames {
		t.Run(fmt.Sprint(name, " generation ", generation), func(t *testing.T) {
			t.Parallel()
			run(t, generation)
		})
	}
}

// writeStoredData returns while the servers in directory still run.
func writeStoredData(t *testing.T, generation uint32, directory string) *storedData {
	config, commit := makeDamageConfig(generation), getReleaseCommit(directory)
	config.Binaries = listServers(directory)
	s := &storedData{
		testCluster: startCluster(t, config), expectedFiles: map[string][]byte{},
		hasDroppedCollection: commit != "fe14de3", hasRequestArchive: commit != "fe14de3" && commit != "a3fa6a5",
	}
	s.seguectlDirectory = directory
	s.requireRESTData("collections/create", "", `{"collectionName":"keyed","dimension":2}`)
	s.requireRESTData("entities/upsert", "first", fmt.Sprintf(keyedUpsertBody, 1))
	s.requireRESTData("entities/upsert", "", fmt.Sprintf(keyedUpsertBody, 2))
	s.flushCollection("keyed")
	flushSequence := s.readFirstManifest("keyed").GetContents().GetFlushSequence()
	s.waitUntil("the keyed write is trimmed", func() bool {
		trimPoint, err := catalog.New(s.store).ReadTrimPoint(s.ctx, 0)
		require.NoError(t, err)
		return trimPoint >= flushSequence
	})
	for name, hasStringKeys := range fixtureCollections {
		s.writeFixtureRows(name, hasStringKeys, s.expectedFiles)
	}
	s.requireRESTData("aliases/create", "", `{"collectionName":"integer_keys","aliasName":"live"}`)
	s.requireRESTData("aliases/alter", "", `{"collectionName":"keyed","aliasName":"live"}`)
	s.requireRESTData("collections/create", "", `{"collectionName":"automatic","dimension":2,"autoID":true}`)
	s.insertAutomaticRow()
	if s.hasDroppedCollection {
		s.requireRESTData("collections/create", "", `{"collectionName":"dropped","dimension":2}`)
		s.requireRESTData("entities/insert", "", `{"collectionName":"dropped","data":[{"id":1,"vector":[1,2]}]}`)
		s.requireRESTData("collections/drop", "", `{"collectionName":"dropped"}`)
		s.waitForCurrentShadows()
	}
	if s.hasRequestArchive {
		require.NotEmpty(t, s.listKeys("trim/requests/"))
		require.NotEmpty(t, s.listKeys(catalog.ShadowsPrefix+"log-ends/"))
	}
	return s
}

func (c *testCluster) listKeys(prefix string) (keys []string) {
	objects, err := objstore.List(c.ctx, c.store, prefix, "", 0)
	require.NoError(c.t, err)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

func (s *storedData) getCollectionID(name string) uint64 {
	return (&collection{testCluster: s.testCluster, name: name}).readRecord().GetId()
}

func (s *storedData) readFirstManifest(name string) *seguepb.Manifest {
	manifest, err := catalog.New(s.store).ReadManifest(s.ctx, s.getCollectionID(name), 0)
	require.NoError(s.t, err)
	return manifest
}

// insertAutomaticRow fails if the key of an earlier row is issued again.
func (s *storedData) insertAutomaticRow() {
	s.requireRESTData("entities/insert", "", automaticBody)
	s.automaticRowCount++
	s.requireRESTCount(s.automaticRowCount, "automatic", "label == 1")
}

// restartOnRelease kills every node, and starts the servers in directory with the same etcd and caches.
func (c *testCluster) restartOnRelease(directory string) {
	c.selectRelease(directory)
	c.restartNodes()
}

// checkData compares everything that writeStoredData has written, and requires an audit without damage.
func (s *storedData) checkData(suffix string) {
	s.checkFixtureRows(suffix, func(path string) []byte { return s.expectedFiles[path] })
	if s.hasRequestArchive {
		// The resend may succeed or report an unknown outcome, but must not replace the later write.
		s.startRESTCall("entities/upsert", "first", fmt.Sprintf(keyedUpsertBody, 1))()
	}
	s.requireRESTCount(1, "live", "label == 2")
	s.insertAutomaticRow()
	if s.hasDroppedCollection {
		s.runSeguectl("collection", "undrop", "dropped")
		s.requireRESTCount(1, "dropped", "id == 1")
		s.requireRESTData("collections/drop", "", `{"collectionName":"dropped"}`)
	}
	require.Contains(s.t, s.runSeguectl("repair"), "no object is damaged")
	s.runSeguectl("check")
}

// collectGarbage compacts, purges a collection, and waits until its files and a replaced one are deleted.
func (s *storedData) collectGarbage(purgedName string) {
	replacedKey := catalog.ListFiles(s.readFirstManifest("keyed").GetContents())[0].GetKey()
	s.requireRESTData("entities/upsert", "", fmt.Sprintf(keyedUpsertBody, 2))
	for _, name := range append(slices.Collect(maps.Keys(fixtureCollections)), "keyed") {
		s.flushCollection(name)
		s.requireRESTData("collections/compact", "", fmt.Sprintf(`{"collectionName":%q}`, name))
	}
	// The purged collection keeps its record if it has the highest ID.
	prefix := catalog.FormatDataPrefix(s.getCollectionID(purgedName))
	s.requireRESTData("collections/drop", "", fmt.Sprintf(`{"collectionName":%q}`, purgedName))
	s.runSeguectl("collection", "purge", purgedName)
	s.waitUntil(
		"the garbage is deleted",
		func() bool { return len(s.listKeys(prefix))+len(s.listKeys(replacedKey)) == 0 },
	)
}

func TestDataOfEveryReleaseOpensAfterAFullStop(t *testing.T) {
	t.Parallel()
	for _, directory := range append(listUnsupportedDirectories(t), getPreviousDirectory(t)) {
		runForEachGeneration(t, getReleaseCommit(directory), func(t *testing.T, generation uint32) {
			s := writeStoredData(t, generation, directory)
			s.restartOnRelease(binDirectory)
			s.checkData("_restored")
			s.waitForCurrentShadows()
			s.restartWithEmptyCaches()
			s.checkData("_reloaded")
		})
	}
}

func TestPreviousReleaseAuditsRepairsAndCollectsGarbageInACurrentBucket(t *testing.T) {
	t.Parallel()
	directory := getPreviousDirectory(t)
	runForEachGeneration(t, "bucket of", func(t *testing.T, generation uint32) {
		s := writeStoredData(t, generation, binDirectory)
		s.killNodes()
		s.selectRelease(directory)
		s.runSeguectl("check")

		lostKeys := []string{catalog.DirectoryKey, catalog.FormatManifestKey(s.getCollectionID("integer_keys"), 0)}
		for _, key := range lostKeys {
			require.NoError(t, s.store.Delete(s.ctx, key))
		}
		s.launchNodes()
		s.retryUntilSuccess(func() error {
			output, err := s.trySeguectl("repair", "--yes")
			require.NotContains(t, output, "WITH LOSS")
			if err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
		require.Subset(t, slices.Collect(maps.Keys(s.readBucket())), lostKeys)
		require.NoError(t, s.Up(s.ctx))
		s.checkData("_repaired")
		s.collectGarbage("integer_keys_repaired")
		s.checkData("_collected")

		s.restartOnRelease(binDirectory)
		s.checkData("_current")
	})
}
