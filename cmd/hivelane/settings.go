package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hivelane/hivelane/internal/base/textfile"
)

const (
	// settingAnnotation marks the flags that the environment and the configuration file can set.
	settingAnnotation = "hivelane_setting"
	configFlagName    = "config"
	variablePrefix    = "HIVELANE_"
)

// addSettings adds flags to command and lets a HIVELANE_* variable supply each value.
func addSettings(command *cobra.Command, flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		flag.Annotations = map[string][]string{settingAnnotation: nil}
	})
	command.Flags().SortFlags = false
	command.Flags().AddFlagSet(flags)
}

// newSettingSet returns an empty set that --help lists in the order of definition.
func newSettingSet() *pflag.FlagSet {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SortFlags = false
	return flags
}

// addConfigFlag lets a configuration file supply the other settings in flags.
func addConfigFlag(flags *pflag.FlagSet) {
	flags.String(configFlagName, "", "TOML `file` whose keys are the names of these flags")
}

func isSetting(flag *pflag.Flag) bool {
	_, ok := flag.Annotations[settingAnnotation]
	return ok
}

func getVariableName(flagName string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// warnOfUnknownVariables names each HIVELANE_* variable that no command reads, if command starts a server. That is no
// error, because Kubernetes and Docker derive such variables from the name of a service.
func warnOfUnknownVariables(command *cobra.Command) {
	if command.Flags().Lookup(configFlagName) == nil {
		return
	}
	for _, assignment := range os.Environ() {
		variable, _, _ := strings.Cut(assignment, "=")
		if strings.HasPrefix(variable, variablePrefix) && !readsVariable(command.Root(), variable) {
			command.PrintErrf("%s: warning: the environment variable %q is no setting, and is ignored\n",
				command.CommandPath(), variable)
		}
	}
}

// readsVariable reports whether variable supplies a setting of command or of one of its subcommands.
func readsVariable(command *cobra.Command, variable string) (isRead bool) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		isRead = isRead || (isSetting(flag) && getVariableName(flag.Name) == variable)
	})
	return isRead || slices.ContainsFunc(command.Commands(), func(subcommand *cobra.Command) bool {
		return readsVariable(subcommand, variable)
	})
}

// applySettings fills the settings that the command line left unset, from the environment and then
// from the configuration file. Every value passes through its flag's parser, whatever its source.
func applySettings(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		// --token and --token-file set one value, so either overrides the variables of both.
		baseName := strings.TrimSuffix(flag.Name, "-file")
		isSet := flags.Changed(baseName) || flags.Changed(baseName+"-file")
		variable := getVariableName(flag.Name)
		if value := os.Getenv(variable); value != "" && isSetting(flag) && !isSet {
			if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("environment variable %s: %w", variable, err))
			}
		}
	})
	if flag := flags.Lookup(configFlagName); flag != nil && flag.Value.String() != "" {
		if err := applyConfigFile(flags, flag.Value.String()); err != nil {
			errs = append(errs, fmt.Errorf("configuration file %s: %w", flag.Value, err))
		}
	}
	return errors.Join(errs...)
}

func applyConfigFile(flags *pflag.FlagSet, path string) error {
	data, err := textfile.Read(path)
	if err != nil {
		return err
	}
	var values map[string]any
	if err := toml.Unmarshal(data, &values); err != nil {
		if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := decodeError.Position()
			return fmt.Errorf("line %d: %w\n%s", line, decodeError, decodeError.String())
		}
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		flag := flags.Lookup(strings.ReplaceAll(strings.ToLower(key), "_", "-"))
		if flag == nil || !isSetting(flag) || flag.Name == configFlagName {
			return fmt.Errorf("unknown key %q: the keys are the flag names", key)
		}
		if flag.Changed {
			continue
		}
		if _, isTable := values[key].(map[string]any); isTable {
			return fmt.Errorf("key %q is a table, expected a value", key)
		}
		if err := flags.Set(flag.Name, formatFlagValue(values[key])); err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
	}
	return nil
}

// formatFlagValue writes a TOML value as it would be on the command line.
func formatFlagValue(value any) string {
	switch value := value.(type) {
	case float64:
		return strconv.FormatFloat(value, 'f', -1, 64)
	case []any:
		elements := make([]string, len(value))
		for index, element := range value {
			elements[index] = formatFlagValue(element)
		}
		return strings.Join(elements, ",")
	}
	return fmt.Sprint(value)
}

// printSettings writes, as a configuration file, the settings that differ from their defaults.
func printSettings(output io.Writer, flags *pflag.FlagSet) error {
	values := map[string]any{}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name == configFlagName || flag.Value.String() == flag.DefValue {
			return
		}
		values[flag.Name] = flag.Value.String()
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values[flag.Name] = list.GetSlice()
		}
	})
	return toml.NewEncoder(output).Encode(values)
}
