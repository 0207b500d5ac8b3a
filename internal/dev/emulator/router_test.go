package emulator

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func startStoreRouter(t *testing.T, storeAddresses ...string) *objstore.S3 {
	listener := listenOnLoopback(t)
	var router sync.WaitGroup
	router.Go(func() { assert.NoError(t, RunStoreRouter(t.Context(), listener, storeAddresses)) })
	t.Cleanup(router.Wait)
	client, err := objstore.NewS3(
		objstore.S3Config{
			Endpoint:  "http://" + listener.Addr().String(),
			Bucket:    "test",
			AccessKey: "access",
			SecretKey: "secret",
		},
	)
	require.NoError(t, err)
	return client
}

func TestStoreRouterPreservesSignaturesAndConditions(t *testing.T) {
	_, endpoint := startStore(t)
	client := startStoreRouter(t, endpoint[len("http://"):])
	require.NoError(t, objstore.CheckConsistency(t.Context(), client))
	var expected []objstore.ObjectInfo
	for _, key := range []string{"logs/a", "logs/b", "logs/c"} {
		_, err := client.Put(t.Context(), key, []byte(key), objstore.PutOptions{})
		require.NoError(t, err)
		expected = append(expected, objstore.ObjectInfo{Key: key, SizeBytes: int64(len(key))})
	}
	objects, err := client.List(t.Context(), "logs/", "logs/a", 0)
	require.NoError(t, err)
	assert.Equal(t, expected[1:], objects)
	objects, err = client.List(t.Context(), "logs/", "", 2)
	require.NoError(t, err)
	assert.Equal(t, expected[:2], objects)
}

func TestStoreRouterSendsEachKeyToOneStore(t *testing.T) {
	var addresses []string
	for index := range 3 {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("ETag", "etag")
			fmt.Fprint(writer, index)
		}))
		defer server.Close()
		addresses = append(addresses, server.Listener.Addr().String())
	}
	first, second := startStoreRouter(t, addresses...), startStoreRouter(t, addresses...)
	usedStores := map[string]bool{}
	for index := range 30 {
		key := fmt.Sprint("key-", index)
		expected, _, err := first.Get(t.Context(), key)
		require.NoError(t, err)
		actual, _, err := second.Get(t.Context(), key)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
		usedStores[string(actual)] = true
	}
	assert.Len(t, usedStores, len(addresses))
}

func TestStoreRouterFailsListIfOneStoreIsDown(t *testing.T) {
	_, endpoint := startStore(t)
	_, err := startStoreRouter(t, endpoint[len("http://"):], getFreeAddress(t)).List(t.Context(), "", "", 0)
	assert.ErrorContains(t, err, "502")
}

func TestMergedListPageEndsAtFirstTruncation(t *testing.T) {
	newPage := func(isTruncated bool, keys ...string) listPage {
		page := listPage{IsTruncated: isTruncated}
		for _, key := range keys {
			page.Contents = append(page.Contents, listedObject{Key: key})
			if isTruncated {
				page.NextContinuationToken = key
			}
		}
		return page
	}
	assert.Equal(
		t,
		newPage(false, "a", "b", "c"),
		mergeListPages([]listPage{newPage(false, "b"), newPage(false), newPage(false, "a", "c")}),
	)
	assert.Equal(t, newPage(true, "a", "b", "c", "d"),
		mergeListPages([]listPage{newPage(true, "b", "f"), newPage(true, "a", "d"), newPage(false, "c", "e")}))
}
