# The audit without its excuses
