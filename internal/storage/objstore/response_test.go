package objstore

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// bodiesWithoutResult are what a gateway, or S3 before a broken connection, sends with status 200.
var bodiesWithoutResult = []string{
	"",
	`<?xml version="1.0" encoding="UTF-8"?>` + "\n   ",
	"<html><body>Maintenance</body></html>",
	"<Error><Code>InternalError</Code></Error>",
}

func requireTransientError(t *testing.T, err error, description string) {
	t.Helper()
	require.Error(t, err, description)
	for _, class := range []error{ErrNotFound, ErrPreconditionFailed, ErrRejected} {
		require.NotErrorIs(t, err, class, description)
	}
}

func TestStatus200WithoutAResultIsATransientErrorOfEveryCall(t *testing.T) {
	for _, body := range bodiesWithoutResult {
		store := startMockS3(t, func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, body) })
		_, _, err := store.Get(t.Context(), "key")
		requireTransientError(t, err, "GET: "+body)
		_, err = store.GetRange(t.Context(), "key", 0, make([]byte, 1024))
		requireTransientError(t, err, "GET of a range: "+body)
		_, err = store.Put(t.Context(), "key", []byte("data"), PutOptions{})
		requireTransientError(t, err, "PUT: "+body)
		_, err = store.List(t.Context(), "", "", 0)
		requireTransientError(t, err, "LIST: "+body)
		requireTransientError(t, store.Delete(t.Context(), "key"), "DELETE: "+body)
	}
}

func TestMultipartUploadNeedsTheResultOfEachRequest(t *testing.T) {
	const stepCount = 3
	for _, body := range bodiesWithoutResult {
		for failingStep := 1; failingStep <= stepCount+1; failingStep++ {
			var requestCount atomic.Int64
			store := startMockS3(t, func(response http.ResponseWriter, request *http.Request) {
				switch {
				case requestCount.Add(1) == int64(failingStep):
					fmt.Fprint(response, body)
				case request.URL.Query().Has("uploads"):
					fmt.Fprint(response, "<Result><UploadId>1</UploadId></Result>")
				case request.Method == http.MethodPut:
					response.Header().Set("ETag", "part")
				default:
					fmt.Fprint(response, "<Result><ETag>object</ETag></Result>")
				}
			})
			etag, err := store.createInParts(t.Context(), "key", []byte("data"), nil)
			if failingStep > stepCount {
				require.NoError(t, err)
				require.Equal(t, "object", etag)
			} else {
				requireTransientError(t, err, fmt.Sprintf("request %d: %s", failingStep, body))
			}
		}
	}
}

func TestRangeReadReturnsFewerBytesOnlyAtTheEndOfTheObject(t *testing.T) {
	for contentRange, test := range map[string]struct {
		body    string
		isValid bool
	}{
		"bytes 2-5/100": {"2345", true},
		"bytes 2-3/4":   {"23", true},
		"bytes 2-3/100": {"23", false},
		"bytes 2-5/6":   {"23", false},
		"bytes 1-4/100": {"1234", false},
		"bytes 2-6/100": {"23456", false},
		"":              {"0123", false},
	} {
		store := startMockS3(t, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("ETag", "etag")
			response.Header().Set("Content-Range", contentRange)
			response.Header().Set("Content-Length", strconv.Itoa(len(test.body)))
			fmt.Fprint(response, test.body)
		})
		buffer := make([]byte, 4)
		byteCount, err := store.GetRange(t.Context(), "key", 2, buffer)
		if test.isValid {
			require.NoError(t, err, contentRange)
			require.Equal(t, test.body, string(buffer[:byteCount]))
		} else {
			requireTransientError(t, err, contentRange)
		}
	}
}

func TestRangeNeedsNoETagIfItHasContentRange(t *testing.T) {
	store := startMockS3(t, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Range", "bytes 0-3/4")
		fmt.Fprint(response, "0123")
	})
	byteCount, err := store.GetRange(t.Context(), "key", 0, make([]byte, 5))
	require.NoError(t, err)
	require.Equal(t, 4, byteCount)
	_, _, err = store.Get(t.Context(), "key")
	requireTransientError(t, err, "a conditional write needs the ETag of Get")
}

func TestGetFailsOnAPartOfTheObject(t *testing.T) {
	for name, value := range map[string]string{
		"Content-Range": "bytes 0-3/100", "Content-Length": "100", "Transfer-Encoding": "identity",
	} {
		store := startMockS3(t, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("ETag", "etag")
			response.Header().Set(name, value)
			fmt.Fprint(response, "0123")
		})
		_, _, err := store.Get(t.Context(), "key")
		requireTransientError(t, err, name)
	}
}

func TestListingMustBeCompleteAndInOrder(t *testing.T) {
	const start, end = "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>"
	formatEntry := func(key string) string { return "<Contents><Key>" + key + "</Key></Contents>" }
	list := func(body string) ([]ObjectInfo, error) {
		store := startMockS3(t, func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, body) })
		return store.List(t.Context(), "logs/", "logs/1", 0)
	}
	objects, err := list(start + formatEntry("logs/2") + formatEntry("logs/3") + end)
	require.NoError(t, err)
	require.Len(t, objects, 2)
	for _, body := range []string{
		start + formatEntry("logs/2"),
		start + formatEntry("logs/3") + formatEntry("logs/2") + end,
		start + formatEntry("logs/1") + end,
		start + formatEntry("trim/2") + end,
	} {
		_, err := list(body)
		requireTransientError(t, err, body)
	}
	_, err = list("<ListBucketResult><IsTruncated>true</IsTruncated>" + formatEntry("logs/2") + end)
	require.ErrorIs(t, err, ErrRejected, "the page is truncated, and has no token")
}
