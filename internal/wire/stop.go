package wire

// CommandStop ends a generation for a shutdown of the cluster. It has no body.
const CommandStop CommandKind = 96
