# The kernel keeps names that exist
