# The write port
