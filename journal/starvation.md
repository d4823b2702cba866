# Short of CPU
