package flagerror

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// ExecuteCommand runs root with arguments. It refuses the mistakes after which a command would itself print a secret,
// so that every message with one passes RemoveValue.
func ExecuteCommand(ctx context.Context, root *cobra.Command, arguments []string) error {
	command, _, _ := root.Find(arguments)
	for index := 1; index < len(arguments); index++ {
		secretName, _, _ := strings.Cut(arguments[index], "=")
		name, isFlag := strings.CutPrefix(arguments[index-1], "--")
		flag := command.Flag(name)
		if isFlag && flag != nil && flag.NoOptDefVal == "" && strings.HasPrefix(secretName, "--") &&
			secretFlagPattern.MatchString(secretName) && !secretFlagPattern.MatchString(arguments[index-1]) {
			return fmt.Errorf("the flag --%s lacks its value: the next argument is the flag %s", name, secretName)
		}
	}
	// The default help command prints an unknown topic, and returns no error.
	root.InitDefaultHelpCmd()
	if help, _, err := root.Find([]string{"help"}); err == nil {
		help.Args = func(_ *cobra.Command, topic []string) error {
			_, _, err := root.Find(topic)
			return err
		}
	}
	root.SetArgs(arguments)
	return root.ExecuteContext(ctx)
}
