package flagerror

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestErrorOmitsASecretThatIsSeparatedFromItsFlag(t *testing.T) {
	for line, expected := range map[string]string{
		"--token= s3cr3t status":                     `unknown command [the argument after --token] for "tool"`,
		"status --token= s3cr3t":                     `unknown command [the argument after --token] for "tool status"`,
		"status --token = s3cr3t":                    "[the argument after --token]",
		`status --token= s3cr3t"\`:                   "[the argument after --token]",
		"status --token= -s3cr3t":                    "[the argument after --token]",
		"status --token= --s3cr3t=x":                 "[the argument after --token]",
		"status --s3-secret-key= s3cr3t":             "[the argument after --s3-secret-key]",
		"status --s3-secret-key --token s3cr3t":      "[the argument after --token]",
		"inspect --token= s3cr3t-0123456789":         "stat [the argument after --token]:",
		"status --endpoint --token=s3cr3t":           "--endpoint lacks its value",
		"--endpoint --s3-secret-key=s3cr3t status":   "--endpoint lacks its value",
		"status --token '' s3cr3t":                   "[the argument after --token]",
		"help --token= s3cr3t":                       "[the argument after --token]",
		"status --json --token=s3cr3t abc":           `unknown command "abc" for "tool status"`,
		"status --tokn=s3cr3t":                       "unknown flag: --tokn",
		"--token= status extra":                      `unknown command "extra" for "tool status"`,
		"status --token= --s3-secret-key=s3cr3t abc": `unknown command "abc" for "tool status"`,
		"status abc --token=":                        `unknown command "abc" for "tool status"`,
	} {
		root := &cobra.Command{Use: "tool", SilenceUsage: true, SilenceErrors: true}
		root.PersistentFlags().String("token", "", "")
		root.PersistentFlags().String("endpoint", "", "")
		root.PersistentFlags().Bool("json", false, "")
		root.PersistentFlags().String("s3-secret-key", "", "")
		root.AddCommand(&cobra.Command{Use: "status", Args: cobra.NoArgs, Run: func(*cobra.Command, []string) {}})
		root.AddCommand(&cobra.Command{Use: "inspect", RunE: func(_ *cobra.Command, paths []string) error {
			_, err := os.Stat(paths[0])
			return err
		}})
		arguments := strings.Fields(line)
		if index := slices.Index(arguments, "''"); index >= 0 {
			arguments[index] = ""
		}
		err := ExecuteCommand(t.Context(), root, arguments)
		require.Error(t, err, line)
		message := RemoveValue(err.Error(), arguments)
		assert.Contains(t, message, expected, line)
		assert.NotContains(t, message, "s3cr3t", line)
	}
}
