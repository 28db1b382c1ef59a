package main

import (
	"strings"

	"github.com/spf13/pflag"

	"github.com/hivelane/hivelane/internal/wire"
)

const shardKeyFlagName = "shard-key"

// shardKeyList is a repeatable flag, each of whose values is a comma-separated list. It implements pflag.SliceValue.
type shardKeyList wire.ShardKeys

// addShardKeyFlag starts the flag's help with usagePrefix.
func addShardKeyFlag(flags *pflag.FlagSet, keys *wire.ShardKeys, usagePrefix string) {
	flags.Var((*shardKeyList)(keys), shardKeyFlagName,
		usagePrefix+"`pattern` such as 'trip/+', which puts all of trip/42/# on one shard; repeatable")
}

func (l *shardKeyList) Set(text string) error {
	if text == "" {
		return nil
	}
	return l.Replace(append(l.GetSlice(), strings.Split(text, ",")...))
}

func (l *shardKeyList) Append(pattern string) error { return l.Replace(append(l.GetSlice(), pattern)) }

func (l *shardKeyList) Replace(patterns []string) error {
	keys, err := wire.ParseShardKeys(patterns...)
	if err == nil {
		*l = shardKeyList(keys)
	}
	return err
}

func (l *shardKeyList) GetSlice() []string { return wire.ShardKeys(*l).List() }

func (l *shardKeyList) String() string {
	if *l == "" {
		return ""
	}
	return "[" + strings.Join(l.GetSlice(), ",") + "]"
}

func (l *shardKeyList) Type() string { return "patterns" }
