"""An outside check of Quorate's promises, written from its documents alone."""
