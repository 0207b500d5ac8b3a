package main

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/emulatortest"
)

func TestOnlyACommandThatChecksItsEndpointAcceptsTheBucketOfTheEnvironment(t *testing.T) {
	store := emulatortest.StartStore(t)
	for name, value := range map[string]string{
		"ENDPOINT": store.Endpoint, "BUCKET": store.Bucket, "ACCESS_KEY": store.AccessKey, "SECRET_KEY": store.SecretKey,
	} {
		t.Setenv("SEGUE_S3_"+name, value)
	}
	for action, expected := range map[string]string{"create": "--token-file", "restore": "does not select a bucket"} {
		command := newRootCommand()
		// The token file is read after the bucket has been opened.
		command.SetArgs([]string{
			"backup",
			action,
			"a",
			"--location",
			"file://" + t.TempDir(),
			"--endpoint",
			"127.0.0.1:1",
			"--token-file",
			t.TempDir(),
		})
		command.SetErr(io.Discard)
		require.ErrorContains(t, command.ExecuteContext(t.Context()), expected)
	}
}
